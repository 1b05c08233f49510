package priority

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/priority/prioritypb"
)

// overtakenBatchesPerCheck is the count of batches behind the mirror in which a transfer must get closer to it.
const overtakenBatchesPerCheck = 8

var (
	// ErrOvertaken ends a transfer that is behind the ordered log, and no faster.
	ErrOvertaken = errors.New("the mirror has passed the priority events")
	// ErrMirrorChanged ends a transfer whose mirror has another generation or history by now, or the mark of another transfer.
	ErrMirrorChanged = errors.New("the mirror has another history or priority mark")
)

// Mirror is the committed state of the mirror that the chain Key continues.
type Mirror struct {
	Key        string
	Generation uint64
	Watermark  event.Mark
	// History is the latest one, with the ID that readers see. It is 0 while the mirror has no event of its current generation.
	History api.HistoryID
	// Stored is the mark in the replicated state.
	Stored Mark
}

// FindMark returns Stored if readers see it: it continues the mirror, which has not passed it. Once that ends, it ends forever.
func (m *Mirror) FindMark() (_ Mark, isActive bool) {
	if m.Stored.Generation != m.Generation || m.Stored.History != m.History || m.Stored.End.Position <= m.Watermark.Position {
		return Mark{}, false
	}
	return m.Stored, true
}

// Receiver turns the responses to one request into batches and updates. It is not safe for concurrent use.
type Receiver struct {
	request *prioritypb.Request
	// initial is the mark that was stored at the request, and next that of the batches so far.
	initial, next Mark
	// plannedHead is that of the last due update.
	plannedHead BatchID
	hasResponse bool
	// overtakenCount counts the consecutive batches behind the mirror, and checkedLag is their distance at the last check.
	overtakenCount int
	checkedLag     api.Position
}

// NewReceiver starts a transfer of prefixes to node. The parameter hasChain says whether node has the batches of the active mark.
// A prefix of that mark keeps its priority, because its streams would otherwise become shorter.
func NewReceiver(mirror Mirror, prefixes Prefixes, node string, hasChain bool) *Receiver {
	active, isActive := mirror.FindMark()
	receiver := &Receiver{initial: mirror.Stored, next: Mark{
		Key: mirror.Key, Generation: mirror.Generation, History: mirror.History, Prefixes: NewPrefixes(ExtractOrigin(mirror.Key), prefixes, active.Prefixes), Node: node,
		Start: mirror.Watermark.Position,
	}}
	receiver.request = &prioritypb.Request{
		History: uint64(history.RemoveBranch(mirror.History)), Prefixes: receiver.next.Prefixes, Watermark: encodeMark(mirror.Watermark),
	}
	receiver.request.CommittedEnd = encodeMark(mirror.Stored.End)
	receiver.request.Resumes = isActive && hasChain && slices.Equal(active.Prefixes, receiver.next.Prefixes)
	return receiver
}

// canUpdate reports whether mirror has the history of the transfer, and a mark about which the origin has given evidence.
func (r *Receiver) canUpdate(mirror Mirror) bool {
	isKnownMark := slices.Contains([]BatchID{{}, r.initial.Head, r.plannedHead}, mirror.Stored.Head)
	return isKnownMark && mirror.Generation == r.next.Generation && mirror.History == r.next.History
}

// Request returns the message that opens the transfer.
func (r *Receiver) Request() *prioritypb.Request { return r.request }

// ReceiveResponse returns the batch of response, or nil if it has none beyond the mirror. The batch must be durable before PlanUpdate is committed.
func (r *Receiver) ReceiveResponse(mirror Mirror, response *prioritypb.Response) (*Batch, error) {
	if !r.canUpdate(mirror) {
		return nil, ErrMirrorChanged
	}
	if !r.hasResponse && r.request.Resumes && !response.IsCommittedEndLost {
		r.next.Head = r.initial.Head
		r.next.End = r.initial.End
	}
	r.hasResponse = true
	if len(response.Events) == 0 {
		return nil, nil
	}
	base := r.request.Watermark
	if r.next.Head != (BatchID{}) {
		base = encodeMark(r.next.End)
	}
	encoded, err := proto.Marshal(&prioritypb.Batch{
		Key: r.next.Key, Generation: r.next.Generation, Previous: r.next.Head[:], After: response.After, Base: base, Events: response.Events,
	})
	if err != nil {
		return nil, err
	}
	batch, err := DecodeBatch(encoded)
	if err == nil {
		err = r.checkBatch(batch, decodeMark(response.Last))
	}
	if err != nil {
		return nil, err
	}
	r.next.Head = batch.ID
	r.next.End = decodeMark(response.Last)
	if batch.Last <= mirror.Watermark.Position {
		return nil, r.checkLag(mirror.Watermark.Position - batch.Last)
	}
	r.overtakenCount = 0
	return batch, nil
}

// checkLag takes the distance of a batch behind the mirror. Every transfer starts behind the bytes of the log that are in flight.
func (r *Receiver) checkLag(lag api.Position) error {
	isCheckDue := r.overtakenCount%overtakenBatchesPerCheck == 0
	if isCheckDue && r.overtakenCount > 0 && lag >= r.checkedLag {
		return ErrOvertaken
	}
	if isCheckDue {
		r.checkedLag = lag
	}
	r.overtakenCount++
	return nil
}

func (r *Receiver) checkBatch(batch *Batch, last event.Mark) error {
	isContiguous := batch.After == r.next.End.Position
	if r.next.Head == (BatchID{}) {
		isContiguous = batch.After <= batch.Base.Position
	}
	if !isContiguous || batch.Last != last.Position {
		return fmt.Errorf("%w: the priority batch of positions %d to %d does not continue position %d", bincodec.ErrMalformed, batch.After+1, batch.Last, r.next.End.Position)
	}
	for stream := range batch.streams {
		if !r.next.Prefixes.Selects(stream) {
			return fmt.Errorf("%w: stream %.255q has none of the requested priority prefixes", bincodec.ErrMalformed, stream)
		}
	}
	return nil
}

// PlanUpdate returns the update that shows the batches up to response, unless readers would see fewer events than now.
// Only events that the origin has lost may disappear.
func (r *Receiver) PlanUpdate(mirror Mirror, response *prioritypb.Response) (_ Update, isDue bool) {
	active, _ := mirror.FindMark()
	isSuperset := r.next.End.Position >= max(active.End.Position, mirror.Watermark.Position+1) && r.next.Prefixes.Covers(active.Prefixes)
	isPreviousLost := response.IsCommittedEndLost && mirror.Stored.Head == r.initial.Head
	isDue = r.canUpdate(mirror) && r.next.Head != active.Head && (isSuperset || isPreviousLost && response.IsAtEnd)
	if isDue {
		r.plannedHead = r.next.Head
	}
	return Update{Mark: r.next, Previous: mirror.Stored.Head, IsPreviousLost: isPreviousLost}, isDue
}
