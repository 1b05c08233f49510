package consumergroup

import (
	"context"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// The application states its progress, as a token with its last processed event of each origin. A node checks those points
// against the lineage of each log, so the lost range depends on no record of a group or consumer, which a restore could lose too.

// CheckProcessed returns an error if an application that reads with filter has processed a lost event up to the token processed.
func CheckProcessed(ctx context.Context, store api.Store, filter api.Filter, processed api.Token) error {
	token, err := history.DecodeToken(processed)
	if err != nil || len(token.Points) == 0 {
		return err
	}
	_, err = readStartToken(ctx, store, api.ReadEventsRequest{Filter: filter, Token: token.Encode()})
	if err == nil {
		return nil
	}
	refusal := *api.AsError(err, api.CodeInternal)
	lost := refusal.Lost
	if lost == nil || lost.First > token.FindPoint(lost.Realm).Position {
		return err
	}
	// Only this loss is passed, so that the next check reports any other.
	rewindPoint(&token, lost.Realm, lost.First)
	alone := history.Token{Points: []history.Point{token.FindPoint(lost.Realm)}}
	bound, err := readStartToken(ctx, store, api.ReadEventsRequest{Filter: filter, Token: alone.Encode()})
	if err != nil {
		return err
	}
	replacePoint(&token, bound.FindPoint(lost.Realm))
	refusal.RewoundToken = token.Encode()
	refusal.Message += fmt.Sprintf("; then continue with --processed %s", refusal.RewoundToken)
	if lost.First == 1 {
		refusal.Message += ", for a group after `realmlog group reset NAME --to start`"
	}
	return &refusal
}

// advanceProcessed returns processed with the events of page. A point moves to another history only after a check, which keeps a lost one.
func advanceProcessed(ctx context.Context, store api.Store, filter api.Filter, processed history.Token, page *api.EventPage) (history.Token, error) {
	if len(page.Events) == 0 {
		return processed, nil
	}
	advanced, pageToken := history.Token{Points: slices.Clone(processed.Points)}, decodeToken(page.Token)
	changesHistory := false
	for run := range history.SplitRuns(page.Events) {
		last := history.NewPoint(&run[len(run)-1])
		if stored := pageToken.FindPoint(last.Realm); stored.Holder != 0 {
			last = stored // Only that point has the position at which a filtered copy stores an event that was exported late.
		}
		earlier := processed.FindPoint(last.Realm)
		changesHistory = changesHistory || earlier.Position > 0 && earlier.History != last.History
		advancePoint(&advanced, last)
	}
	if changesHistory {
		return advanced, CheckProcessed(ctx, store, filter, processed.Encode())
	}
	return advanced, nil
}

func advancePoint(token *history.Token, point history.Point) {
	if point.Position > token.FindPoint(point.Realm).Position {
		replacePoint(token, point)
	}
}

// findProcessed returns the points of an application that joins s with progress, which is valid.
// One that states nothing may have processed any event that the group has saved.
func (s *state) findProcessed(progress api.Progress) history.Token {
	processed := history.Token{Points: decodeToken(progress.Processed).Points}
	for index := 0; index < len(s.shards) && !progress.IsStated(); index++ {
		for _, point := range decodeToken(s.shards[index].Token).Points {
			advancePoint(&processed, point)
		}
	}
	return processed
}

// ReadOwnHistory returns the latest history of the connected realm, which owns stream.
func ReadOwnHistory(ctx context.Context, store api.Store, stream string) (_ api.HistoryID, isRestored bool, _ error) {
	realm, _ := api.SplitStream(stream)
	// The page ends at the head of the log, whose cursor has an offset only after a restore. StreamPrefix keeps the request
	// within the user's grants. Origins excludes the realm, so the node reads no block, which retention may have deleted.
	head, err := store.ReadEvents(ctx, api.ReadEventsRequest{Realm: realm, Filter: api.Filter{StreamPrefix: stream, Origins: []string{"no-origin"}}})
	return head.History, head.Cursor >= history.MinOffsetStep, err
}

// NewUnknownProgressError refuses an application that may have processed a lost event of realm, for the given cause, and states no progress.
// The parameter confirmation says when, and with which history, an operator can continue without a token.
func NewUnknownProgressError(realm, cause, confirmation string) error {
	refusal := api.Errorf(api.CodeFailedPrecondition, "%s, so only the application knows whether it has processed lost events of any realm; "+
		"pass the token of its last processed events (--processed), or say that it has no results (--no-results); otherwise, %s", cause, confirmation)
	refusal.Lost = &api.LostRange{Realm: realm, First: 1}
	return refusal
}
