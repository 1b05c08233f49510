package cli

import (
	"context"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// rewindToUntil returns text, the last token of request, with a cursor that precedes every event that only Filter.Until has omitted.
// An age is another bound at each run, so the next replay needs those events. The points still pass the printed ones.
// The result is empty for a token that has only a cursor, and for that of a priority replay.
func rewindToUntil(ctx context.Context, store api.Store, request api.ReadEventsRequest, text api.Token) (api.Token, error) {
	filter := &request.Filter
	if filter.Until.IsZero() {
		return text, nil
	}
	token, err := history.DecodeToken(text)
	if err != nil || token.IsBare {
		return "", nil
	}
	if filter.Until.After(filter.Since) {
		filter.Since = filter.Until
	}
	filter.Until, request.Limit = time.Time{}, 1
	for omitted, err := range api.ReplayEvents(ctx, store, request) {
		token.Cursor = min(token.Cursor, omitted.Cursor-1)
		return token.Encode(), err
	}
	return text, nil
}
