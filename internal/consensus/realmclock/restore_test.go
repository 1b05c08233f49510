package realmclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoredRealmNeverAdoptsTheTimeOfALinkedRealm(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct{ lastCommitTime, systemTime, linkedTime, expected time.Time }{
		"old event":           {now.Add(-40 * day), now, now, now},
		"event in the future": {now.Add(365 * day), now, now, now},
		"linked realm behind": {now.Add(-day), now, now.Add(-2 * time.Hour), now},
		"linked realm ahead":  {now.Add(-day), now, now.Add(2 * time.Hour), now},
		"clocks unset":        {now.Add(-day), time.Unix(0, 0), now, now.Add(-day)},
	} {
		t.Run(name, func(t *testing.T) {
			clock, median := New(DefaultStepDelay), NewOffset(c.systemTime, 0)
			clock.Update(0, median)
			clock.ObserveLinked("site", c.linkedTime, 0)
			clock.Start(ChooseRestoredTime(c.lastCommitTime, c.systemTime), Gap{})
			clock.Update(time.Second, median)
			require.Equal(t, c.expected.UTC(), clock.Accepted().Read(0))
			if c.expected.Equal(c.systemTime) {
				clock.ObserveLinked("site", c.linkedTime.Add(time.Second), time.Second)
				clock.Update(2*time.Second, median)
				require.Equal(t, median, clock.Accepted(), "after a reading that follows the start")
			}
		})
	}
}
