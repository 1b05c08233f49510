package machine

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
)

// maxPermitForwards ends a request that circles among realms that dial each other.
const maxPermitForwards = 4

// PermitRequest asks whether the positions of the log of Origin from After+1 to Limit may be deleted.
type PermitRequest struct {
	Origin string       `json:"origin"`
	After  api.Position `json:"after"`
	Limit  api.Position `json:"limit"`
	// MinAge excludes the events that were uploaded less than this long ago.
	MinAge time.Duration `json:"min_age,omitempty"`
	// ForwardCount is the count of links that the request has crossed.
	ForwardCount int `json:"forward_count"`
}

// Permit states that the positions from PermitRequest.After+1 to End were just read back from an archive.
//
// Invariant: a floor rises only under a Permit. No permit is stored, so a realm that gets no answer deletes nothing.
type Permit struct {
	// End is at most PermitRequest.After if no later position is archived yet. A realm that receives
	// a filtered copy gets no chain hash, with which it could test guesses of hidden events.
	End event.Mark `json:"end"`
	// History is the latest history of the archived log.
	History api.HistoryID `json:"history"`
	// Time is the clock of the realm that has the archive.
	Time time.Time `json:"time"`
}

// PermitIssuer answers one PermitRequest from the realm's archive, or else forwards it through an uplink.
type PermitIssuer struct {
	View *View
	// Now becomes Permit.Time. ArchiveAge is View.ArchiveAge, extended to the present.
	Now        time.Time
	ArchiveAge time.Duration
	// FindStandbyMark, if set, returns the watermark of the realm's standby for origin. No permit passes it,
	// because a promoted standby fetches the rest from the origin.
	FindStandbyMark func(ctx context.Context, origin string) (event.Mark, error)
	// RunRead calls read, which downloads byteCount bytes. An error ends the permit before that object.
	RunRead func(byteCount int, read func() error) error
}

// IsPermitRequest reports whether a request of Config.CallUplink is for PermitIssuer.ServeRequest.
func IsPermitRequest(request []byte) bool { return bytes.HasPrefix(request, []byte{requestPermit}) }

// ServeRequest answers the linked realm remote. The function authorize returns an error unless remote may have a copy of origin.
func (i PermitIssuer) ServeRequest(ctx context.Context, remote string, encoded []byte, authorize func(origin string) (isFiltered bool, _ error)) ([]byte, error) {
	var request PermitRequest
	if err := json.Unmarshal(encoded[1:], &request); err != nil {
		return nil, err
	}
	isFiltered, err := authorize(request.Origin)
	if err != nil {
		return nil, err
	}
	// A realm reads its own deleted events from the uplink that has permitted their deletion, which must not depend on a third realm.
	if request.Origin == remote {
		request.ForwardCount = maxPermitForwards
	}
	permit, err := i.ObtainPermit(ctx, request)
	if err != nil {
		return nil, err
	}
	if isFiltered {
		permit.End = event.Mark{Position: permit.End.Position}
	}
	return json.Marshal(permit)
}

// ObtainPermit returns a permit for a prefix of the requested range, which may be empty.
func (i PermitIssuer) ObtainPermit(ctx context.Context, request PermitRequest) (Permit, error) {
	local, localErr := i.issuePermit(ctx, request)
	if local.End.Position > request.After {
		return local, nil
	}
	if i.View.machine.config.HasNoUplink || request.ForwardCount >= maxPermitForwards {
		return local, localErr
	}
	forwarded, err := i.forwardRequest(request)
	switch {
	case err == nil:
		return forwarded, nil
	case localErr == nil:
		return local, nil
	case i.View.machine.config.Archive == nil:
		return Permit{}, err
	}
	return Permit{}, errors.Join(localErr, err)
}

func (i PermitIssuer) forwardRequest(request PermitRequest) (permit Permit, _ error) {
	request.ForwardCount = max(request.ForwardCount, 0) + 1
	encoded, err := json.Marshal(request)
	if err != nil {
		return Permit{}, err
	}
	response, err := i.View.machine.callAnyUplink(append([]byte{requestPermit}, encoded...))
	if err != nil {
		return Permit{}, err
	}
	err = json.Unmarshal(response, &permit)
	return permit, err
}

// issuePermit reads the range back from the realm's archive. With an error it returns the permit for the part before that.
func (i PermitIssuer) issuePermit(ctx context.Context, request PermitRequest) (permit Permit, err error) {
	view, reader := i.View, i.View.machine.config.Archive
	defer view.startRead().finishRead(&err)
	logName := request.Origin
	if mirrored, _ := view.Origin(request.Origin); request.Origin != view.machine.realm {
		logName = mirrored.LogName()
	}
	recorded := view.ArchivedLog(logName)
	if reader == nil || recorded.IsFiltered {
		return Permit{}, fmt.Errorf("realm %q does not archive the whole log of realm %q", view.machine.realm, request.Origin)
	}
	if err := view.CheckArchive(ctx); err != nil {
		return Permit{}, err
	}
	found, err := view.openSource(request.Origin)
	if err != nil {
		return Permit{}, err
	}
	limit := min(request.Limit, recorded.Mark.Position, found.readable)
	if request.ForwardCount == 0 {
		// This realm will read the deleted events from its archive, which serves only segments.
		limit = min(limit, recorded.Catalog.End.Position)
	}
	if limit, err = i.limitToStandby(ctx, &found, limit); err != nil {
		return Permit{}, err
	}
	permit = Permit{History: recorded.Lineage.HistoryID(), Time: i.Now}
	archived := archive.Log{Name: logName, Catalog: recorded.Catalog}
	for end := request.After; end < limit; end = permit.End.Position {
		if end >= archived.End().Position {
			if archived, err = view.loadArchivedLog(ctx, logName); err != nil {
				return permit, err
			}
		}
		object, err := reader.FindObject(archived, end+1)
		if err != nil || request.MinAge > 0 && i.ArchiveAge-object.Age < request.MinAge {
			return permit, err
		}
		err = i.RunRead(int(object.Bytes), func() (err error) {
			object, err = reader.ReadBackObject(ctx, archived, end+1, found.log.EventLog())
			return err
		})
		if err == nil && object.End.Position > limit {
			object.End, err = found.log.MarkAt(limit)
		}
		if err != nil {
			return permit, err
		}
		permit.End = object.End
	}
	return permit, nil
}

// limitToStandby lowers limit to the end of the prefix of found that the standby is known to have.
func (i PermitIssuer) limitToStandby(ctx context.Context, found *source, limit api.Position) (api.Position, error) {
	if err := i.View.CheckNotSuperseded(); err != nil || i.FindStandbyMark == nil || limit == 0 {
		return limit, err
	}
	mark, err := i.FindStandbyMark(ctx, found.realm)
	if err == nil && mark.Position > 0 && (mark.Position > found.readable || !found.log.Contains(mark)) {
		err = fmt.Errorf("the standby's copy of realm %q up to position %d is not a prefix of the copy on this node", found.realm, mark.Position)
	}
	return min(limit, mark.Position), err
}

// loadArchivedLog returns a log of the latest restore point, which also lists the pieces after its segments.
func (v *View) loadArchivedLog(ctx context.Context, logName string) (archive.Log, error) {
	point, err := v.machine.config.Archive.LoadPoint(ctx, v.machine.realm, v.ArchivedLog(v.machine.realm).Lineage.HistoryID())
	return archive.FindLog(point.Logs, logName), err
}

// checkPermit returns the last position of the local copy of log that permit covers.
func (v *View) checkPermit(log Log, permit Permit) (api.Position, error) {
	if log.History != nil {
		found, isFiltered, err := v.openWholeMirror(log.History)
		if err != nil || found.readable == 0 {
			return 0, err
		}
		if isFiltered {
			lineage, err := loadLineage(found.log, log.History.Realm, found.readable)
			if err != nil {
				return 0, err
			}
			return min(permit.End.Position, findSharedEndWith(log.History, lineage, permit.History)), nil
		}
	}
	if !log.Indexed.Contains(permit.End) {
		return 0, fmt.Errorf("the archive has other events up to position %d", permit.End.Position)
	}
	return permit.End.Position, nil
}
