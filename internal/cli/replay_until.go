package cli

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// An age is another --until at each run, so the token of a replay must pass no event that only this bound has omitted.
// Commit times rise within an origin, so a token with an earlier cursor usually suffices: its points pass just the printed events.
// In a filtered copy, late events follow newer ones. The token is then a bare cursor, followed by the printed ranges beyond it.

const (
	printedRangeSeparator = "~"
	untilSeparator        = "."
)

// printedRange has the events up to cursor that were committed before until.
type printedRange struct {
	cursor api.Cursor
	until  time.Time
	// token ends at cursor, and has the points by which a node detects the loss of those events.
	token api.Token
}

// resumableReplay is a replay that ends with a token.
type resumableReplay struct {
	store   api.Store
	request api.ReadEventsRequest
	printed []printedRange
}

func newResumableReplay(store api.Store, request api.ReadEventsRequest) (*resumableReplay, error) {
	parts := strings.Split(string(request.Token), printedRangeSeparator)
	replay := &resumableReplay{store: store, request: request}
	replay.request.Token = api.Token(parts[0])
	for _, part := range parts[1:] {
		text, until, _ := strings.Cut(part, untilSeparator)
		token, err := history.DecodeToken(api.Token(text))
		untilNanoseconds, untilErr := strconv.ParseInt(until, 10, 64)
		if err != nil || untilErr != nil {
			return nil, api.Errorf(api.CodeInvalidArgument, "token %.40q is not the unchanged token of a replay", request.Token)
		}
		replay.printed = append(replay.printed, printedRange{token.Cursor, time.Unix(0, untilNanoseconds), api.Token(text)})
	}
	return replay, nil
}

// readPages omits the events that earlier replays have printed.
func (r *resumableReplay) readPages(ctx context.Context) iter.Seq2[api.EventPage, error] {
	isPrinted := func(event api.Event) bool {
		return slices.ContainsFunc(r.printed, func(printed printedRange) bool {
			return event.Cursor <= printed.cursor && event.Time.Before(printed.until)
		})
	}
	return func(yield func(api.EventPage, error) bool) {
		for page, err := range explainEmptyReplay(ctx, r.store, r.request) {
			if err == nil && len(r.printed) > 0 {
				err = r.checkPrintedRanges(ctx)
				page.Events = slices.DeleteFunc(slices.Clone(page.Events), isPrinted)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// checkPrintedRanges fails if a printed event is lost. It must follow the read of each page, which could otherwise be of a later history.
func (r *resumableReplay) checkPrintedRanges(ctx context.Context) (err error) {
	request := r.request
	request.After, request.History, request.Limit, request.Wait, request.ReuseBuffers = 0, 0, 1, false, false
	for index := 0; err == nil && index < len(r.printed); index++ {
		request.Token = r.printed[index].token
		_, err = r.store.ReadEvents(ctx, request)
	}
	return err
}

// rewindToken returns the token to print for text, that of the last page.
// The result is empty for that of a priority replay with Filter.Until.
func (r *resumableReplay) rewindToken(ctx context.Context, text api.Token) (api.Token, error) {
	until := r.request.Filter.Until
	if until.IsZero() && len(r.printed) == 0 {
		return text, nil
	}
	token, err := history.DecodeToken(text)
	if err != nil {
		return "", nil
	}
	latest, printed := printedRange{token.Cursor, until, text}, slices.Clone(r.printed)
	if !until.IsZero() {
		firstOmitted, err := r.findFirstOmitted(ctx, r.request)
		if err != nil {
			return "", err
		}
		if firstOmitted > 0 && firstOmitted <= token.Cursor {
			token.Cursor = firstOmitted - 1
			if isPassed, err := r.passesOmitted(ctx, token); err != nil {
				return "", err
			} else if isPassed || len(printed) > 0 {
				printed = append(slices.DeleteFunc(printed, func(earlier printedRange) bool { return earlier.cursor <= latest.cursor && !earlier.until.After(until) }), latest)
			}
		}
	}
	printed = slices.DeleteFunc(printed, func(earlier printedRange) bool { return earlier.cursor <= token.Cursor })
	if len(printed) > 0 {
		token.Points, token.IsBare = nil, true
	}
	text = token.Encode()
	for _, earlier := range printed {
		text += api.Token(printedRangeSeparator + string(earlier.token) + untilSeparator + strconv.FormatInt(earlier.until.UnixNano(), 10))
	}
	return text, nil
}

// passesOmitted reports whether token cannot tell printed events from omitted ones.
func (r *resumableReplay) passesOmitted(ctx context.Context, token history.Token) (bool, error) {
	for _, point := range token.Points {
		if point.Holder == 0 || !r.request.Filter.SelectsRealm(point.Realm) {
			continue
		}
		request := r.request
		request.Filter.Origins = []string{point.Realm}
		expected, err := r.findFirstOmitted(ctx, request)
		request.Token, request.After, request.History = token.Encode(), 0, 0
		actual, resumeErr := r.findFirstOmitted(ctx, request)
		if err = cmp.Or(err, resumeErr); err != nil || expected > 0 && actual != expected {
			return true, err
		}
	}
	return token.IsBare, nil
}

// findFirstOmitted returns the cursor of the first event of request that only Filter.Until omits, or 0.
func (r *resumableReplay) findFirstOmitted(ctx context.Context, request api.ReadEventsRequest) (api.Cursor, error) {
	filter := &request.Filter
	if filter.Until.After(filter.Since) {
		filter.Since = filter.Until
	}
	filter.Until, request.Limit = time.Time{}, 1
	for omitted, err := range api.ReplayEvents(ctx, r.store, request) {
		return omitted.Cursor, err
	}
	return 0, nil
}
