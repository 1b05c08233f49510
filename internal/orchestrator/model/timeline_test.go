package model_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestWantThatIsCreatedWhileTheClockIsBehindKeepsItsTTLAfterTheCorrection(t *testing.T) {
	const clockError, ttl = 70 * time.Second, 5 * time.Second
	steppedAt := time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC)
	createdAt, correctedAt := steppedAt.Add(3*time.Second), steppedAt.Add(4*time.Second)
	state := model.NewState("site")
	applyEvent := func(stream, eventType string, commitTime time.Time, data any) {
		stored := api.Event{Stream: stream, Position: state.Position + 1, Time: commitTime}
		stored.Type, stored.Data = eventType, model.Encode(data)
		require.NoError(t, state.Apply(stored))
	}
	applyStep := func(from, to, commitTime time.Time) {
		applyEvent(model.TimeStream("site"), model.TypeClockStepped, commitTime, model.ClockStepped{From: from, To: to, Observed: true})
	}
	applyStep(steppedAt, steppedAt.Add(-clockError), steppedAt)
	// Commit times do not decrease, so the want has that of the step instead of createdAt.
	applyEvent(model.KindWant.Stream("site", "w"), model.TypeWantCreated, steppedAt, model.WantCreated{Partition: "site/a", TTL: api.Duration(ttl)})
	applyStep(correctedAt.Add(-clockError), correctedAt, correctedAt)
	require.WithinRange(t, state.Wants["w"].ExpiresAt, createdAt.Add(ttl), correctedAt.Add(ttl))
}
