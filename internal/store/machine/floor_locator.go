package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/peercall"
)

// ErrNoUplink is the error of Config.CallUplink on a node that carries no working link.
var ErrNoUplink = errors.New("no working uplink that supports the request")

// ownLocator is the indexedlog.Locator of the own log. It reads the deleted prefix from the realm's archive, or else through the uplink.
type ownLocator struct{ machine *Machine }

// End returns 0, because the own log is never shorter than its floor.
func (ownLocator) End() api.Position { return 0 }

// openArchived returns a locator that knows nothing unless the archive has position.
func (l ownLocator) openArchived(position api.Position) archiveLocator {
	if archived := l.machine.openArchived(l.machine.realm); position <= archived.End() {
		return archived
	}
	return archiveLocator{}
}

func (l ownLocator) Locate(position api.Position) (eventlog.Range, indexedlog.SegmentReader, error) {
	if archived := l.openArchived(position); archived.End() > 0 {
		return archived.Locate(position)
	}
	prefix := upstreamPrefix{machine: l.machine, realm: l.machine.realm, floor: l.machine.own.Checkpoint().Floor}
	if position > prefix.floor.Position {
		return eventlog.Range{}, nil, fmt.Errorf("%w: a snapshot is replacing position %d of realm %s", ErrMirrorBehind, position, l.machine.realm)
	}
	return prefix.locate()
}

func (l ownLocator) FindStream(stream string, maxVersion api.Version, limit api.Position) (first, last api.Position, _ error) {
	return l.openArchived(limit).FindStream(stream, maxVersion, limit)
}

func (l ownLocator) ListStreams(prefix, after string, count int, limit api.Position) (names []string, isCovered bool, _ error) {
	return l.openArchived(limit).ListStreams(prefix, after, count, limit)
}

func (l ownLocator) FindPrefixStart(prefix string, first, last api.Position) (api.Position, error) {
	return l.openArchived(first).FindPrefixStart(prefix, first, last)
}

// ReadsThroughUplink reports whether the realm has deleted events, and no archive of its own.
func (v *View) ReadsThroughUplink() bool {
	return len(v.state.archive.logs) == 0 && v.hasDeletedEvents
}

// upstreamPrefix is the indexedlog.SegmentReader that reads the log of realm up to floor through the uplink.
type upstreamPrefix struct {
	machine *Machine
	realm   string
	floor   event.Mark
}

func (p upstreamPrefix) locate() (eventlog.Range, indexedlog.SegmentReader, error) {
	return eventlog.Range{First: 1, Last: p.floor.Position}, p, nil
}

// sendRequest returns a gapError if the uplink has lost one of positions, all of which the request needs.
func (p upstreamPrefix) sendRequest(kind byte, positions eventlog.Range, body []byte) ([]byte, error) {
	response, err := p.machine.callAnyUplink(append(event.AppendMark(bincodec.AppendBytes([]byte{kind}, p.realm), p.floor), body...))
	if err == nil {
		return response, nil
	}
	// The uplink also fails at a gap that only keeps it from comparing the floor.
	if lost, isGap := parseGapError(err); isGap && lost.First <= positions.Last && positions.First <= lost.Last {
		gapErr := newGapError(api.Gap{Log: p.realm, First: lost.First, Last: min(lost.Last, p.floor.Position)})
		gapErr.refusal.Message = event.DescribeDeletedGap(p.realm) + gapErr.refusal.Message
		return nil, gapErr
	}
	return nil, event.NewDeletedError(p.realm, p.floor.Position, err, errors.Is(err, peercall.ErrTransient))
}

// callAnyUplink asks the peers even if this node has an uplink, because they may have one to another realm.
func (m *Machine) callAnyUplink(request []byte) ([]byte, error) {
	response, localErr := m.callUplink(request)
	if localErr == nil || m.config.CallUplink == nil {
		return response, localErr
	}
	response, err := m.config.CallPeers(nil, append([]byte{requestUplink}, request...))
	if err != nil {
		return nil, fmt.Errorf("%w; %w", localErr, err)
	}
	return response, nil
}

func (m *Machine) callUplink(request []byte) ([]byte, error) {
	if m.config.CallUplink == nil {
		return nil, ErrNoUplink
	}
	return m.config.CallUplink(request)
}

func (p upstreamPrefix) QueryIndex(request index.Request) (index.Response, error) {
	return decodeIndexResponse(p.sendRequest(requestIndexQuery, eventlog.Range{First: request.First, Last: request.Last}, request.Append(nil)))
}

// ServeUplinkRequest answers the Config.CallUplink of another realm, wherever the events are stored.
// The function authorize returns an error unless that realm may read the whole log of origin.
func (v *View) ServeUplinkRequest(request []byte, authorize func(origin string) error) (_ []byte, err error) {
	defer v.startRead().finishRead(&err)
	body := bincodec.NewReader(request)
	kind, origin, floor := body.Byte(), readRealm(body), event.ReadMark(body)
	if err := body.Err(); err != nil {
		return nil, err
	}
	if err := authorize(origin); err != nil {
		return nil, err
	}
	if kind == requestLossCheck {
		// Without this answer, a realm of format version 2 deletes up to a mark that it remembers, which nothing has read back.
		return bincodec.AppendBool(nil, true), nil
	}
	log, err := v.findLogWithMark(origin, floor)
	if err != nil {
		return nil, err
	}
	switch kind {
	case requestBlocks:
		first, last, maxBytes := api.Position(body.Uvarint()), api.Position(body.Uvarint()), min(body.Uvarint(), eventlog.MaxFetchBytes)
		if body.Finish() == nil && 0 < first && first <= last && last <= floor.Position {
			return log.ReadAnyBlocks(eventlog.Range{First: first, Last: last}, int(maxBytes))
		}
	case requestIndexQuery:
		if query := index.ReadRequest(body); body.Finish() == nil && query.Last <= floor.Position {
			response, err := log.QueryAnyIndex(query)
			return response.Append(nil), err
		}
	}
	return nil, fmt.Errorf("%w: request of kind %d for realm %s", bincodec.ErrMalformed, kind, origin)
}

// findLogWithMark returns the log of origin if it has mark, or else such an archive. After a resolved fork
// the origin may have to ship its log from the start, and only the archive has what it has deleted.
func (v *View) findLogWithMark(origin string, mark event.Mark) (_ *indexedlog.Log, failure error) {
	names := []string{origin}
	for _, history := range slices.Backward(v.state.histories) {
		if history.Realm == origin && history.IsArchive() {
			names = append(names, history.Name)
		}
	}
	for _, name := range names {
		found, err := v.openSource(name)
		switch {
		case err != nil || mark.Position == 0 || mark.Position > found.committed:
		case mark.Position > found.readable:
			err = found.newBehindError()
		default:
			var local event.Mark
			if local, err = found.log.MarkAt(mark.Position); local == mark {
				return found.log, nil
			}
		}
		failure = cmp.Or(failure, err)
	}
	if log, err := v.findAbandonedMirror(origin, mark); log != nil || err != nil {
		return log, err
	}
	return nil, cmp.Or(failure, fmt.Errorf("the log of realm %s lacks %v", origin, mark))
}
