package consumergroup

import (
	"context"
	"errors"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// unreachedPosition is beyond the end of every log.
const unreachedPosition = 1 << 40

// FindFirstLostPosition returns the first position that the connected realm, which owns stream, does not share with its history earlier.
// It is 1 if the realm does not know that history.
func FindFirstLostPosition(ctx context.Context, store api.Store, stream string, earlier api.HistoryID) (api.Position, error) {
	realm, _ := api.SplitStream(stream)
	// The node refuses a point beyond the end of the earlier history, and names the first position that is not shared.
	unreached := history.Token{Points: []history.Point{{Realm: realm, History: earlier, Position: unreachedPosition}}}
	_, err := readStartToken(ctx, store, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: stream}, Token: unreached.Encode()})
	if err != nil && api.CodeOf(err) != api.CodeFailedPrecondition {
		return 0, err
	}
	if found, isAPIError := errors.AsType[*api.Error](err); isAPIError && found.Lost != nil {
		return found.Lost.First, nil
	}
	return 1, nil
}

// readOwnHistory returns the latest history of the connected realm, which owns stream. It is 0 for a node of format version 1.
func readOwnHistory(ctx context.Context, store api.Store, stream string) (_ api.HistoryID, isRestored bool, _ error) {
	realm, _ := api.SplitStream(stream)
	// The page ends at the head of the log, whose cursor has an offset only after a restore. StreamPrefix keeps the request
	// within the user's grants. Origins excludes the realm, so the node reads no block, which retention may have deleted.
	head, err := store.ReadEvents(ctx, api.ReadEventsRequest{Realm: realm, Filter: api.Filter{StreamPrefix: stream, Origins: []string{"no-origin"}}})
	return head.History, head.Cursor >= history.MinOffsetStep && head.History != 0, err
}

// CheckLostSaves decides whether a named consumer or group without progress in stream may start as a new one. Only the caller
// knows whether a restore has lost all its saves, so in a restored realm confirmed must be the latest history or api.CurrentHistory.
// Another init leaves no trace in the realm. It is detected only if confirmed is the ID of an earlier history.
func CheckLostSaves(ctx context.Context, store api.Store, stream string, confirmed api.HistoryID) (isRestored bool, _ error) {
	latest, isRestored, err := readOwnHistory(ctx, store, stream)
	if err != nil || latest == 0 || confirmed == latest || confirmed == api.CurrentHistory || confirmed == 0 && !isRestored {
		return isRestored, err
	}
	realm, _ := api.SplitStream(stream)
	refusal := api.Errorf(api.CodeFailedPrecondition, "realm %q was restored or founded again and has no save in %q, so the consumer or group is either new or has lost all its saves; "+
		"if it has run before, discard its output; then run it once with history %s (--history)", realm, stream, latest)
	refusal.Lost = &api.LostRange{Realm: realm, First: 1}
	return isRestored, refusal
}
