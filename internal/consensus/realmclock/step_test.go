package realmclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryNodeKnowsTheSizeOfAStepButNotThatOfAnOutage(t *testing.T) {
	start := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	clock := New(DefaultStepDelay)
	clock.Update(0, NewOffset(start, 0))
	clock.Start(start.Add(-30*time.Minute), Gap{})
	require.Equal(t, start, clock.Accepted().Read(0))
	require.Zero(t, clock.LastStep())

	stepped := NewOffset(start.Add(time.Hour), 0)
	clock.Update(time.Second, stepped)
	require.Zero(t, clock.LastStep())
	clock.Update(time.Second+DefaultStepDelay, stepped)
	require.Equal(t, time.Hour, clock.LastStep())

	restarted := New(DefaultStepDelay)
	restarted.Adopt(clock.BuildReport(), 0)
	require.Equal(t, time.Hour, restarted.LastStep())
}
