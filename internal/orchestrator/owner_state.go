package orchestrator

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// readOwnerEnd returns the stream in which the owner of a taint or backfill records it, and its last event if it has been delivered.
// The owner need not be mirrored. The error has api.CodeEventIDConflict for a model.Location.Conflict.
func (q *query) readOwnerEnd(request model.Request) (stream string, last api.Event, isDelivered bool, err error) {
	location, err := q.reader.LocateRequest(request)
	switch {
	case isAbsent(err):
		err = nil
	case location.Conflict != "":
		err = api.Errorf(api.CodeEventIDConflict, "%s", location.Conflict)
	case err == nil && location.IsDelivered:
		last, isDelivered, err = q.reader.ReadEvent(location.Stream, api.StreamEnd)
	case err == nil && location.IsLost:
		last, isDelivered, err = q.readEndPastLostPrefix(request, location.Stream)
	}
	return location.Stream, last, isDelivered, err
}

// readEndPastLostPrefix returns the last event of ownerStream, whose first one may be in the lost prefix of a mirror.
// Without a later event, the error satisfies model.IsLost, unless request is known to await its owner.
func (q *query) readEndPastLostPrefix(request model.Request, ownerStream string) (last api.Event, isDelivered bool, err error) {
	last, isDelivered, err = q.reader.ReadEvent(ownerStream, api.StreamEnd)
	if !model.IsLost(err) {
		return last, isDelivered, err
	}
	if isPending, pendingErr := q.isPendingAtOwner(request); isPending || pendingErr != nil {
		return last, false, pendingErr
	}
	return last, false, err
}

// isPendingAtOwner reports whether there is evidence that request has not taken effect.
func (q *query) isPendingAtOwner(request model.Request) (isPending bool, err error) {
	if request.Kind != model.KindTaint {
		return q.reader.AwaitsImport(request)
	}
	if request.Origin != q.config.Realm {
		return true, nil
	}
	err = q.withState(request.Origin, func(state *model.State) { isPending = state.OutgoingTaints[request.ID] != nil })
	return isPending, err
}

// describeLostState returns the Message of a taint or backfill whose state is unknown because of err, for which model.IsLost is true.
func describeLostState(err error) string {
	return model.FormatMessage("its state is unknown: %s", api.AsError(err, api.CodeUnavailable).Message)
}
