package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

const chainCallTimeout = 2 * time.Second

// chainNames are the chains of each realm, without the realm.
var chainNames = []string{"/chain/public/0", "/chain/public/1", "/chain/late/0", "/chain/private/0"}

// ChainWorkload is the load of a run with restores. It needs a fleet without TLS.
type ChainWorkload struct {
	// Executable is the realmlog binary for the command-line clients.
	Executable string
	// IsExported reports whether realm finally receives a stream of an origin that it mirrors.
	IsExported func(realm, stream string) bool
	// HasGroupsAndPositions adds consumer groups, and readers that save a position with its history.
	HasGroupsAndPositions bool
}

// chainLoad is the state of a ChainWorkload.
type chainLoad struct {
	ChainWorkload
	// writeGate is held for reading during each append.
	writeGate sync.RWMutex

	mutex sync.Mutex
	// heads has every event that has been the last of its chain, in any history.
	heads map[chainVersion][]chainHead

	separatePipelineCount atomic.Int64

	readers     []*chainReader
	stopReaders context.CancelFunc
	readerLoops sync.WaitGroup
}

type chainVersion struct {
	stream  string
	version api.Version
}

// chainHead is an event, and the history that its reader passes with its version.
type chainHead struct {
	checker.ReceivedEvent
	expectedHistory api.HistoryID
}

// choosePredecessor returns head, or an event that had its version in another history, as a writer that was idle during a restore would.
func (c *chainLoad) choosePredecessor(random *rand.Rand, head chainHead) chainHead {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := chainVersion{head.Stream, head.Version}
	if !slices.Contains(c.heads[key], head) {
		c.heads[key] = append(c.heads[key], head)
	}
	return ChooseItem(random, c.heads[key]...)
}

func (s *Session) hasChains() bool { return s.chains.Executable != "" }

func (s *Session) startChainLoad(ctx context.Context, seeds *rand.Rand) {
	s.chains.heads = map[chainVersion][]chainHead{}
	s.startChainReaders(context.WithoutCancel(ctx), seeds)
	for _, local := range s.realms {
		s.startOpenLoop(ctx, DeriveRandom(seeds), local, local.workload.OperationsPerSecond, func(ctx context.Context, random *rand.Rand, local *realm) {
			_, _ = s.extendChain(ctx, random, local, local.chooseOrigin(random).Name+ChooseItem(random, chainNames...)) // The outcome is recorded.
		})
		if s.hasBuilds() {
			s.startOpenLoop(ctx, DeriveRandom(seeds), local, s.workload.BuildRequestsPerSecond, s.sendBuildRequest)
			s.startOpenLoop(ctx, DeriveRandom(seeds), local, s.workload.BuildRequestsPerSecond, s.sendPipelineRequest)
		}
	}
}

// extendChain reads the end of stream at local, and appends an event after it there.
func (s *Session) extendChain(ctx context.Context, random *rand.Rand, local *realm, stream string) (eventID string, _ error) {
	s.chains.writeGate.RLock()
	defer s.chains.writeGate.RUnlock()
	ctx, cancel := context.WithTimeout(ctx, chainCallTimeout)
	defer cancel()
	target := local.chooseEndpoint(random)
	head := chainHead{ReceivedEvent: checker.ReceivedEvent{Stream: stream, Version: api.NoStream}}
	page, err := target.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1})
	if err == nil {
		head = chainHead{checker.SummarizeReceivedEvent(&page.Events[0]), ChooseItem(random, page.History, page.Events[0].History)}
	} else if api.CodeOf(err) != api.CodeNotFound {
		return "", err
	}
	if random.IntN(30) == 0 {
		target = newCommandEndpoint(s.chains.Executable, local.Name, ChooseItem(random, local.grpcAddresses...), s.admin)
	}
	head = s.chains.choosePredecessor(random, head)
	sent := checker.ChainAppend{
		Client: target.name, Call: s.Elapsed(), Predecessor: head.ReceivedEvent,
		Event: checker.ReceivedEvent{Stream: stream, Version: head.Version + 1, ID: uuid.NewString()},
	}
	results, err := target.Append(ctx, api.StreamAppend{
		Stream: stream, ExpectedVersion: head.Version, ExpectedHistory: head.expectedHistory,
		Events: []api.NewEvent{{ID: sent.Event.ID, Type: checker.ChainEventType, Data: []byte("{}"), Metadata: []byte("{}")}},
	})
	sent.Return = s.Elapsed()
	origin, _ := api.SplitStream(stream)
	if err != nil {
		sent.Error = api.AsError(err, api.CodeInternal)
	} else if !results[0].Duplicate {
		sent.Event.Position, sent.Event.History = results[0].Position, results[0].History
		s.realmsByName[origin].acknowledgedCallTime.Store(int64(sent.Call))
	} else {
		sent.Event.Position = results[0].Position
	}
	s.history.Write(origin, checker.SectionChains, sent)
	return sent.Event.ID, err
}

// PauseChains returns once no append to a chain is in progress. None starts until resume is called.
func (s *Session) PauseChains() (resume func()) {
	s.chains.writeGate.Lock()
	return s.chains.writeGate.Unlock
}

// RecordRestore adds a restore that has ended to the history.
func (s *Session) RecordRestore(restore checker.Restore) {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	s.manifest.Restores = append(s.manifest.Restores, restore)
}

// completeChainHistory is CompleteHistory after the writers have stopped.
func (s *Session) completeChainHistory(ctx context.Context, settleTimeout time.Duration) error {
	s.reportProgress("the load has ended")
	err := s.waitUntilSettled(ctx, settleTimeout)
	if err == nil && s.hasBuilds() {
		s.reportProgress("all nodes are ready and current")
		err = s.recordCopiedOutputs(ctx, settleTimeout)
	}
	if err == nil {
		s.reportProgress("the outputs of the pipelines are recorded")
		err = errors.Join(s.waitUntilSettled(ctx, settleTimeout), s.waitForReaders(ctx, settleTimeout))
	}
	s.chains.stopReaders()
	s.chains.readerLoops.Wait()
	if err == nil {
		err = s.visitRealms(ctx, s.recordLog)
	}
	s.manifest.LacksFinalState = err != nil
	return errors.Join(err, s.history.Close(s.manifest))
}

// waitForReaders appends a last event to each chain, and waits until its readers have it. The check reports those that do not.
func (s *Session) waitForReaders(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	random, lastIDs := rand.New(rand.NewPCG(s.workload.Seed, 2)), map[string]string{}
	for _, local := range s.realms {
		for _, name := range chainNames {
			err := fleet.Poll(ctx, func() (err error) {
				lastIDs[local.Name+name], err = s.extendChain(ctx, random, local, local.Name+name)
				return err
			})
			if err != nil {
				return fmt.Errorf("last append to %s: %w", local.Name+name, err)
			}
		}
	}
	for _, reader := range s.chains.readers {
		if err := fleet.Poll(ctx, func() error { return reader.checkReceived(lastIDs) }); err != nil {
			s.reportProgress(err.Error())
		}
	}
	return nil
}
