package machine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// The merge log translates between a cursor and the points that it implies. A point leaves
// a token only once it is verified and implied, so a compact token stands for the same events as the full one.

func validateTokenFormat(tokenFormat api.TokenFormat) error {
	if !slices.Contains([]api.TokenFormat{"", api.TokenFull, api.TokenCompact, api.TokenAuto}, tokenFormat) {
		return api.Errorf(api.CodeInvalidArgument, "token_format %.40q must be %s, %s or %s", tokenFormat, api.TokenFull, api.TokenCompact, api.TokenAuto)
	}
	return nil
}

// resolvePoints prepares the token for a replay after index, in the requested format.
// It fails if the reader has no point for an event of laterAbandoned that it has received.
func (r *mergedReplay) resolvePoints(index api.Cursor, laterAbandoned []abandonedRange) error {
	isStartCompact, isStartBare := r.token.IsCompact, r.request.Token == "" && index > 0
	if r.view.FormatVersion() >= format.V3 {
		r.mayCompact = r.request.TokenFormat == api.TokenAuto && (isStartCompact || len(r.token.Points) <= api.MaxAutoTokenOrigins)
		r.token.IsCompact = r.request.TokenFormat == api.TokenCompact || r.mayCompact && isStartCompact
	}
	if !isStartCompact && !isStartBare || r.token.IsCompact && len(laterAbandoned) == 0 {
		return nil
	}
	points, err := r.derivePoints(index, laterAbandoned)
	if r.token.IsCompact || r.mayCompact && len(points) > api.MaxAutoTokenOrigins {
		r.token.IsCompact = true
		return err
	}
	received := r.token.Points
	r.token.Points, r.token.IsBare = points, index > r.order.End()
	for _, point := range received {
		if point.Position >= r.token.FindPoint(point.Realm).Position {
			r.token.SetPoint(point)
			r.token.SetHolder(point.Realm, point.Holder)
		}
	}
	return err
}

// derivePoints returns the last event of each origin up to index, without its history and sorted by realm.
// It fails if the reader has received an event of laterAbandoned.
func (r *mergedReplay) derivePoints(index api.Cursor, laterAbandoned []abandonedRange) (points []history.Point, _ error) {
	counts, err := r.order.CountsAt(min(index, r.order.End()))
	for id := mergelog.OwnSource; err == nil && int(id) < len(counts); id++ {
		realm, base := r.view.describeSource(id)
		if counts.Of(id) == 0 || !r.request.Filter.SelectsRealm(realm) {
			continue
		}
		last := base + api.Position(counts.Of(id))
		points = append(points, history.Point{Realm: realm, Position: min(last, r.findMergedEnd(id))})
		for _, abandoned := range laterAbandoned {
			if abandoned.Realm == realm && int(id-firstMirrorIndex) <= abandoned.archiveIndex {
				err = cmp.Or(err, r.view.checkNoneReceived(&r.request, abandoned, min(last, r.findEndBefore(id, abandoned.successorIndex))))
			}
		}
	}
	// The last source of a realm decides.
	slices.Reverse(points)
	slices.SortStableFunc(points, func(first, second history.Point) int { return strings.Compare(first.Realm, second.Realm) })
	return slices.CompactFunc(points, func(first, second history.Point) bool { return first.Realm == second.Realm }), err
}

// encodeToken returns the token of a result that ends at index. It must follow checkPoints.
func (r *mergedReplay) encodeToken(index api.Cursor) (api.Token, error) {
	if r.token.IsBare && history.IsCompact(r.request.Token) {
		// A bare token would drop the points that are ahead of its cursor.
		return "", api.Errorf(api.CodeUnavailable, "this node cannot expand the compact token yet, because it lacks events before cursor %d", r.token.Cursor)
	}
	r.token.IsCompact = r.token.IsCompact || r.mayCompact && len(r.token.Points) > api.MaxAutoTokenOrigins
	if !r.token.IsCompact {
		return r.token.Encode(), nil
	}
	counts, err := r.order.CountsAt(min(index, r.order.End()))
	r.token.IsBare = false
	r.token.Points = slices.DeleteFunc(r.token.Points, func(point history.Point) bool {
		// A point without a history was derived from the cursor.
		return point.History == 0 || point.Holder == 0 && !r.provisionalRealms[point.Realm] && point.Position <= r.findImpliedPosition(point.Realm, counts)
	})
	return r.token.Encode(), err
}

// findImpliedPosition returns the last position of realm in the prefix of the order that has counts.
func (r *mergedReplay) findImpliedPosition(realm string, counts mergelog.Counts) (position api.Position) {
	if realm == r.view.machine.realm {
		return api.Position(counts.Of(mergelog.OwnSource))
	}
	for _, index := range r.view.listHistoryIndexes(realm) {
		if id := firstMirrorIndex + mergelog.Source(index); counts.Of(id) > 0 {
			position = min(r.view.state.histories[index].Base.Position+api.Position(counts.Of(id)), r.findMergedEnd(id))
		}
	}
	return position
}
