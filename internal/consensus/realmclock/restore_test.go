package realmclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestRestoredClockFollowsTheSystemClocksUnlessALinkedRealmContradictsThem(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		lastCommitTime, systemTime time.Time
		isLinked                   bool
		expected                   time.Time
	}{
		"old event, cut off":    {now.Add(-40 * day), now, false, now},
		"old event, linked":     {now.Add(-40 * day), now, true, now},
		"event in the future":   {now.Add(365 * day), now, false, now},
		"clocks ahead, cut off": {now.Add(-day), now.Add(365 * day), false, now.Add(365 * day)},
		"clocks ahead, linked":  {now.Add(-day), now.Add(365 * day), true, now},
		"clocks behind, linked": {now.Add(-day), now.Add(-2 * time.Hour), true, now.Add(-2 * time.Hour)},
		"clocks unset":          {now.Add(-day), time.Unix(0, 0), false, now.Add(-day)},
	} {
		t.Run(name, func(t *testing.T) {
			leader, follower, median := New(DefaultStepDelay), New(DefaultStepDelay), NewOffset(c.systemTime, 0)
			leader.Update(0, median)
			leader.Start(ChooseRestoredTime(c.lastCommitTime, c.systemTime, true))
			follower.Update(0, median)
			follower.Adopt(leader.BuildReport(), 0)
			for _, clock := range []*Clock{leader, follower} {
				if c.isLinked {
					clock.ObserveLinked("hq", now, 0)
				}
				clock.Update(time.Second, median)
				require.Equal(t, c.expected.UTC(), clock.Accepted().Read(0))
			}
		})
	}
}

func TestRestartSoonAfterARestoreAcceptsNoImplausibleOutage(t *testing.T) {
	now := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	clock := New(DefaultStepDelay)
	clock.Update(0, NewOffset(now.AddDate(1, 0, 0), 0))
	clock.Start(ChooseRestoredTime(now.Add(-24*time.Hour), now, true))
	require.Equal(t, now, clock.Accepted().Read(0))
}

func TestKnownIssueRestoredRealmKeepsCorrectClocksAgainstOneSlowLinkedRealm(t *testing.T) {
	now := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	clock, median := New(DefaultStepDelay), NewOffset(now, 0)
	clock.Update(0, median)
	clock.Start(ChooseRestoredTime(now.Add(-24*time.Hour), now, true))
	clock.ObserveLinked("site", now.Add(-2*time.Hour), 0)
	clock.Update(time.Second, median)
	knownissue.ExpectFailure(t, clock.Accepted() == median, "the realm takes the time of the linked realm")
}
