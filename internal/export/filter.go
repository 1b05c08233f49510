package export

import (
	"errors"
	"fmt"
	"math"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// unboundedEnd is the verbatim end of a subscriber whose selections so far have all selected everything.
const unboundedEnd api.Position = math.MaxUint64

// ErrFilterRequired refuses a receiver that accepts no filtered log and may not have the whole one.
var ErrFilterRequired = errors.New("must subscribe to receive that")

// Access describes the node that serves a log to the realm Remote.
type Access struct {
	Remote string
	// ReadOwnPolicy returns the policy of the serving realm, or nil.
	ReadOwnPolicy func() (*Policy, error)
	// ExpectsPolicy reports whether the log, if it has no policy, may yet get one that restricts its present events.
	ExpectsPolicy func() bool
	// Subscribe proposes NewRequestAppend(request) in the serving realm. It must not block.
	Subscribe func(request Request)
}

// filter implements transfer.Filter.
type filter struct {
	log    *Log
	access Access
	// receiver is nil if it accepts no filtered log.
	receiver *transfer.Subscriber
	anchor   event.Mark

	end api.Position
	// inspected is the last selection that verbatimEnd accounts for. It is nil until the receiver has one.
	inspected   *selection
	verbatimEnd api.Position
	encoder
}

// NewFilter returns the filter of one transfer.
func (l *Log) NewFilter(access Access, receiver *transfer.Subscriber, anchor event.Mark) transfer.Filter {
	return &filter{log: l, access: access, receiver: receiver, anchor: anchor}
}

func (f *filter) ReadFingerprint(position api.Position) (event.Mark, error) {
	return f.log.ReadFingerprint(position)
}

func (f *filter) MatchesFingerprint(remote event.Mark) (bool, error) {
	if decodeFingerprint(remote.Hash).isInherited {
		// The copy has no selection, so one within its range was recorded after a rollback of the origin.
		if isSelected, err := f.log.hasStream(f.log.formatSelectionStream(f.describeRequest().subscriber()), remote.Position); isSelected || err != nil {
			return false, err
		}
	}
	isMatch, err := f.log.MatchesFingerprint(remote)
	// A rollback would also have lost the first selection, which follows its untimed positions.
	if _, isGap := findGap(err); isGap && f.inspected != nil && remote.Position <= f.inspected.UntimedEnd {
		return f.log.matchesLostFingerprint(remote)
	}
	return isMatch, err
}

func (f *filter) FindVerbatimEnd(end api.Position) (api.Position, error) {
	f.end = end
	if isFiltered, err := f.log.IsFiltered(end); err != nil {
		return 0, err
	} else if isFiltered {
		return 0, fmt.Errorf("this realm has a filtered copy of realm %q and cannot relay it; a relay needs the prefix %q in the exports of that realm", f.log.realm, f.log.realm+"/")
	}
	policy, err := f.log.ReadPolicy(end)
	switch {
	case err != nil:
		return 0, err
	case policy == nil && (f.access.ExpectsPolicy() || f.receiver != nil && f.receiver.IsFiltered):
		return 0, fmt.Errorf("this node does not have the exports of realm %q yet", f.log.realm)
	case policy == nil:
		return end, nil
	case f.receiver == nil:
		return end, f.checkUnfilteredAccess(policy)
	}
	if err := f.inspectSelections(); err != nil || f.receiver.IsFiltered {
		return 0, err
	}
	return min(f.verbatimEnd, end), nil
}

// isLegacy uses the policy of the origin at a relay that has none, because it exports its own log to every realm.
func (f *filter) isLegacy() (bool, error) {
	policy, err := f.access.ReadOwnPolicy()
	if policy == nil && err == nil {
		policy, err = f.log.ReadPolicy(f.end)
	}
	return err == nil && policy.IsLegacy(f.access.Remote), err
}

func (f *filter) checkUnfilteredAccess(policy *Policy) error {
	if policy.Rules.Allows(f.access.Remote, f.log.realm+"/") {
		return nil
	}
	return fmt.Errorf("realm %q exports only a part of its log to realm %q, which %w", f.log.realm, f.access.Remote, ErrFilterRequired)
}

func (f *filter) describeRequest() Request {
	return Request{Origin: f.log.realm, Realm: f.access.Remote, ID: f.receiver.ID}
}

// inspectSelections advances inspected until verbatimEnd is final, or to the last selection.
func (f *filter) inspectSelections() error {
	if f.inspected != nil && f.verbatimEnd != unboundedEnd {
		return nil
	}
	request := f.describeRequest()
	if err := request.validate(); err != nil {
		return err
	}
	head, err := f.log.events.Head(f.log.formatSelectionStream(request.subscriber()), f.end)
	if err != nil {
		return err
	}
	var version api.Version
	if f.inspected != nil {
		version = f.inspected.version + 1
	}
	for ; version <= head.Version; version++ {
		next, err := f.log.readSelection(request.subscriber(), version, f.end)
		if err != nil {
			return err
		}
		f.inspected, f.verbatimEnd = next, unboundedEnd
		switch {
		case next.selectsAll() && next.Backfill == nil:
			continue
		case version == 0:
			f.verbatimEnd = next.VerbatimEnd
		default:
			f.verbatimEnd = next.position - 1
		}
		break
	}
	return nil
}

func (f *filter) Scan(positions eventlog.Range) (result transfer.ScanResult, err error) {
	if f.inspected == nil {
		return result, f.requestSelection(positions.First - 1)
	}
	if f.current == nil {
		first, err := f.log.readLastSelection(f.inspected.subscriber, positions.First-1, nil)
		if first == nil && err == nil {
			first, err = f.log.readSelection(f.inspected.subscriber, 0, f.end)
			first = first.restrictToEarlierPositions()
		}
		if err != nil {
			return result, err
		}
		f.setSelection(first)
	}
	return f.scanRange(positions)
}

// requestSelection asks for the first selection of a receiver that ends at received. It returns the
// error that ends the transfer, which the receiver retries.
func (f *filter) requestSelection(received api.Position) error {
	if !f.receiver.IsCurrent {
		return fmt.Errorf("the receiving node must first copy the mirror of realm %q from its peers", f.log.realm)
	}
	isLegacy, err := f.isLegacy()
	if err != nil {
		return err
	}
	mark, err := f.log.events.MarkAt(f.anchor.Position)
	if err != nil {
		return err
	}
	request := f.describeRequest()
	request.NeedsBackfill = mark != f.anchor
	if received == 0 {
		last, err := f.log.readEvent(f.end, eventlog.Headers)
		if err != nil {
			return err
		}
		request.UntimedEnd, request.UntimedEndMicros = f.end, last.Time.UnixMicro()
	}
	if isLegacy && !request.NeedsBackfill {
		request.VerbatimEnd = received
	}
	f.access.Subscribe(request)
	return fmt.Errorf("realm %q has yet to record what it exports to realm %q", f.log.realm, f.access.Remote)
}
