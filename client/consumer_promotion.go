package client

import (
	"context"
	"iter"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/log/history"
)

// A promotion can lose the saves of a consumer that has received no lost event. Those must not count as its losses.

func readAncestors(ctx context.Context, store api.Store) (api.Ancestors, error) {
	status, err := api.ReadStatus(ctx, store, api.StatusRequest{Brief: true})
	return status.Ancestors, err
}

// replayWithoutProgress is api.ReplayPages without the saves of consumers and groups. The token of a page has no point at such an event.
func (c *Consumer) replayWithoutProgress(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	realm, _ := api.SplitStream(c.stream)
	return func(yield func(api.EventPage, error) bool) {
		// delivered is the last own event that is no save.
		delivered := c.tracker.Token.FindPoint(realm)
		for isRepeated := true; isRepeated; {
			isRepeated = false
			var correctedToken api.Token
			isPastSave := false
			for page, err := range api.ReplayPages(ctx, c.store, request) {
				if err != nil {
					lost := api.AsError(err, api.CodeInternal).Lost
					if isRepeated = lost != nil && lost.Realm == realm && isPastSave; isRepeated {
						request.After, request.History, request.Token = 0, 0, correctedToken
					} else {
						yield(api.EventPage{}, err)
					}
					break
				}
				kept := page.Events[:0]
				for index := range page.Events {
					event := &page.Events[index]
					isSave := consumergroup.IsProgressEvent(event)
					if origin, _ := api.SplitStream(event.Stream); origin == realm {
						if isPastSave = isSave; !isSave {
							delivered = history.NewPoint(event)
							delivered.Realm = realm
						}
					}
					if !isSave {
						kept = append(kept, *event)
					}
				}
				page.Events = kept
				if isPastSave {
					page.Token = replacePoint(page.Token, delivered)
					correctedToken = page.Token
				}
				if !yield(page, nil) {
					return
				}
			}
		}
	}
}

// replacePoint returns text unchanged unless it is a full token.
func replacePoint(text api.Token, point history.Point) api.Token {
	token, err := history.DecodeToken(text)
	if err != nil || text == "" {
		return text
	}
	if index, isFound := token.FindIndex(point.Realm); isFound && point.Position == 0 {
		token.Points = append(token.Points[:index], token.Points[index+1:]...)
	} else if isFound {
		token.Points[index] = point
	}
	return token.Encode()
}

// followPromotion reports whether refusal is of a save whose predecessor a promotion has lost. The next save then
// follows the last one that is kept, unless another process has claimed the name in the new history.
func (c *Consumer) followPromotion(ctx context.Context, refusal error) (isFollowed bool, _ error) {
	if refusal == nil || api.AsError(refusal, api.CodeInternal).Lost == nil {
		return false, refusal
	}
	probe := Consumer{store: c.store, stream: c.stream}
	last, err := probe.readLastSave(ctx)
	if err == nil && last.writtenIn == 0 {
		probe.history, _, err = consumergroup.ReadOwnHistory(ctx, c.store, c.stream)
	}
	if err != nil {
		return false, err
	}
	ancestors, err := readAncestors(ctx, c.store)
	if err != nil {
		return false, err
	}
	if _, isPromoted := ancestors.Find(c.history); !isPromoted || last.writtenIn == probe.history {
		return false, refusal
	}
	c.version, c.history = probe.version, probe.history
	return true, nil
}
