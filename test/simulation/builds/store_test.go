package builds

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// maxInstantReads is far more than an orchestrator reads without an append or a timer.
const maxInstantReads = 20_000

// store is the api.Store of a realm's orchestrators. Only the goroutine of the simulation changes what it returns.
type store struct {
	realm   *realm
	machine *machine.Machine
	// ownLogChanged and mirrorChanged wake the reads that wait.
	ownLogChanged, mirrorChanged notify.Broadcaster

	// readCount counts the reads since the last step of the simulation.
	readCount atomic.Int64

	mutex     sync.Mutex
	proposals []*proposal
}

// proposal is a call of Append that has not returned, or a delayed read, which has no appends.
type proposal struct {
	appends []api.StreamAppend
	// sortKey orders concurrent proposals. It has no event ID, because those of clients are random.
	sortKey string
	answer  chan appendAnswer
	// isFromClient is true for the append of a request.
	isFromClient bool
}

// clientKey marks the context of a client's request.
type clientKey struct{}

// replaceRandomIDs gives the events of a client's append IDs that follow from the seed. A retry gets the same ones.
func (f *fleet) replaceRandomIDs(appends []api.StreamAppend) []api.StreamAppend {
	appends = slices.Clone(appends)
	for partIndex := range appends {
		events := slices.Clone(appends[partIndex].Events)
		for index, event := range events {
			if f.replacedIDs[event.ID] == "" {
				f.replacedIDs[event.ID] = f.generateID("event-")
			}
			events[index].ID = f.replacedIDs[event.ID]
		}
		appends[partIndex].Events = events
	}
	return appends
}

type appendAnswer struct {
	results []api.AppendResult
	err     error
}

// Append implements api.Store.
func (s *store) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if err := machine.ValidateAppend(s.realm.name, appends); err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, api.AsError(ctx.Err(), api.CodeUnavailable)
	}
	var sortKey strings.Builder
	for _, part := range appends {
		sortKey.WriteString(part.Stream)
		for _, event := range part.Events {
			sortKey.Write(event.Data)
		}
	}
	answer := s.propose(ctx, &proposal{appends: appends, sortKey: sortKey.String(), isFromClient: ctx.Value(clientKey{}) != nil})
	return answer.results, answer.err
}

func (s *store) propose(ctx context.Context, proposed *proposal) appendAnswer {
	proposed.answer = make(chan appendAnswer, 1)
	s.mutex.Lock()
	s.proposals = append(s.proposals, proposed)
	s.mutex.Unlock()
	select {
	case answer := <-proposed.answer:
		return answer
	case <-ctx.Done():
		return appendAnswer{err: api.AsError(ctx.Err(), api.CodeOutcomeUnknown)}
	}
}

func (s *store) takeProposals() (taken []*proposal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken, s.proposals = s.proposals, nil
	slices.SortFunc(taken, func(first, second *proposal) int { return strings.Compare(first.sortKey, second.sortKey) })
	return taken
}

// delayBackgroundRead blocks a read of a scheduler's prefetcher like an append, because it would race with the scheduler's
// rounds. Of the reads of other logs and of the merged order, only those have neither a deadline nor a client.
func (s *store) delayBackgroundRead(ctx context.Context, origin string, request any) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline || origin == s.realm.name || ctx.Value(clientKey{}) != nil {
		return
	}
	sortKey, _ := json.Marshal(request)
	s.propose(ctx, &proposal{sortKey: string(sortKey)})
}

// waitForRead repeats read, which concerns the log of origin, until it returns true.
func (s *store) waitForRead(ctx context.Context, origin string, waits bool, read func() bool) error {
	if s.readCount.Add(1) > maxInstantReads {
		time.Sleep(time.Millisecond) // A busy loop would keep the time of the bubble from advancing.
	}
	if !waits {
		read()
		return nil
	}
	changed := &s.mirrorChanged
	if origin == s.realm.name {
		changed = &s.ownLogChanged
	}
	if changed.WaitUntil(ctx, read) != nil {
		return api.AsError(ctx.Err(), api.CodeUnavailable)
	}
	return nil
}

// ReadStream implements api.Store.
func (s *store) ReadStream(ctx context.Context, request api.ReadStreamRequest) (page api.StreamPage, err error) {
	origin, _ := api.SplitStream(request.Stream)
	s.delayBackgroundRead(ctx, origin, request)
	if err := s.waitForRead(ctx, origin, request.Wait, func() bool {
		page, err = s.machine.View().ReadStream(request)
		return err != nil || len(page.Events) > 0 || page.Sealed
	}); err != nil {
		return page, err
	}
	return page, classifyError(err)
}

// ReadEvents implements api.Store.
func (s *store) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (page api.EventPage, err error) {
	s.delayBackgroundRead(ctx, request.Realm, request)
	if err := s.waitForRead(ctx, request.Realm, request.Wait, func() bool {
		page, err = s.machine.View().ReadEvents(request)
		return err != nil || page.Cursor > request.After
	}); err != nil {
		return page, err
	}
	return page, classifyError(err)
}

// ListStreams implements api.Store.
func (s *store) ListStreams(_ context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	list, err := s.machine.View().ListStreams(request)
	return list, classifyError(err)
}

func classifyError(err error) error {
	if err == nil {
		return nil
	}
	return api.AsError(err, api.CodeInternal)
}

// Status implements api.Store.
func (s *store) Status(context.Context) (api.Status, error) {
	r, view := s.realm, s.machine.View()
	status := api.Status{Realm: r.name, FormatVersion: int(view.FormatVersion()), Position: view.Position(), Clock: r.clock.describe()}
	for _, m := range r.mirrors {
		described := m.describe()
		status.Mirrors = append(status.Mirrors, described)
		if m.link.isUp || !described.Retired {
			status.Links = append(status.Links, m.describeLink())
		}
	}
	return status, nil
}
