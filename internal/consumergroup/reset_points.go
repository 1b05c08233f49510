package consumergroup

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// mergeResetPoints returns the state.resetPoints that cover tokens. A restore of ownRealm also restores the group, so that realm needs none.
func mergeResetPoints(tokens []api.Token, ownRealm string) api.Token {
	var merged history.Token
	for _, token := range tokens {
		for _, point := range decodeToken(token).Points {
			if point.Realm != ownRealm && point.Position > merged.FindPoint(point.Realm).Position {
				replacePoint(&merged, point)
			}
		}
	}
	if len(merged.Points) == 0 {
		return ""
	}
	return merged.Encode()
}

// selectResetPoints returns those of resetPoints that the request of r selects and has yet to reach. The check of its own token covers the others.
func (r *reader) selectResetPoints(resetPoints api.Token) history.Token {
	selected, start := decodeToken(resetPoints), decodeToken(r.request.Token)
	selected.Points = slices.DeleteFunc(selected.Points, func(point history.Point) bool {
		return !r.request.Filter.SelectsRealm(point.Realm) || point.Position <= start.FindPoint(point.Realm).Position
	})
	return selected
}

// checkResetPoints fails if the group has processed a lost event before a reset to the start.
func (r *reader) checkResetPoints(ctx context.Context, store api.Store) error {
	if len(r.resetPoints.Points) == 0 {
		return nil
	}
	_, err := readStartToken(ctx, store, api.ReadEventsRequest{Filter: r.request.Filter, Token: r.resetPoints.Encode()})
	return err
}
