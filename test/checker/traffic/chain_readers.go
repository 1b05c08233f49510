package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/test/checker"
)

// resumePoint is what an application saves to continue after a page. Each interface uses some of the fields.
type resumePoint struct {
	token       api.Token
	number      uint64
	history     api.HistoryID
	lastEventID string
	// keptCount is the count of events up to this point.
	keptCount int
}

// followFunc calls reader.receive for the pages after start, until an error or the end of ctx.
type followFunc func(reader *chainReader, ctx context.Context, start resumePoint) error

// chainReader follows one selection through one interface. It alternates between following and being
// absent. After a refusal it returns to ever earlier points, so each that has a lost event must be refused.
type chainReader struct {
	checker.Reader
	session *Session
	local   *realm
	index   int
	random  *rand.Rand
	follow  followFunc
	// points starts with the zero value.
	points []resumePoint
	// rewindCount is the count of points that the next refusal discards.
	rewindCount int
	// lastIDs has the ID of the last received event of each stream.
	lastIDs  sync.Map
	consumer consumerState
}

func (s *Session) startChainReaders(ctx context.Context, seeds *rand.Rand) {
	// The groups and the readers of positions have their own generator, so they do not change the other requests of a seed.
	separateSeeds := rand.New(rand.NewPCG(s.workload.Seed, 3))
	for _, local := range s.realms {
		addReader := func(seeds *rand.Rand, description checker.Reader, follow followFunc) {
			description.Realm = local.Name
			reader := &chainReader{Reader: description, session: s, local: local, index: len(s.chains.readers), random: DeriveRandom(seeds), follow: follow, points: []resumePoint{{}}}
			s.chains.readers, s.manifest.Readers = append(s.chains.readers, reader), append(s.manifest.Readers, description)
		}
		for _, origin := range append([]string{"", local.Name}, local.Mirrors...) {
			chains := s.listChains(local, origin)
			// A restore of local replaces its filtered copies, so it refuses their tokens although no event is lost.
			hasFilteredCopy := len(chains)%len(chainNames) != 0
			for _, kind := range replayInterfaces {
				kind.Origin, kind.Chains, kind.IsExact = origin, chains, kind.IsExact && !hasFilteredCopy
				if origin == "" || !kind.needsMergedOrder {
					addReader(seeds, kind.Reader, kind.follow)
				}
			}
			if origin != "" {
				addReader(seeds, checker.Reader{Interface: "stream", Origin: origin, Chains: chains[:1], IsExact: true}, (*chainReader).followStream)
			}
			if origin != "" && s.chains.HasGroupsAndPositions {
				addReader(separateSeeds, checker.Reader{Interface: "position", Origin: origin, Chains: chains[:1], IsExact: !hasFilteredCopy}, (*chainReader).followPosition)
			}
		}
		if !s.chains.HasGroupsAndPositions {
			continue
		}
		for _, shardBy := range []api.ShardKey{api.ShardByOrigin, api.ShardByStream} {
			addReader(separateSeeds, checker.Reader{Interface: "group_by_" + string(shardBy), IsFiltered: true, IsGroup: true, Chains: s.listChains(local, "")},
				func(reader *chainReader, ctx context.Context, _ resumePoint) error {
					return reader.followGroup(ctx, shardBy)
				})
		}
	}
	ctx, s.chains.stopReaders = context.WithCancel(ctx)
	for _, reader := range s.chains.readers {
		s.chains.readerLoops.Go(func() {
			for notify.Sleep(ctx, reader.chooseDuration(200*time.Millisecond, time.Second, 4*time.Second)) == nil {
				reader.followUntilAccepted(ctx)
			}
		})
	}
}

// listChains returns the chains of origin, or of all origins, that local receives.
func (s *Session) listChains(local *realm, origin string) (chains []string) {
	for _, owner := range append([]string{local.Name}, local.Mirrors...) {
		for _, name := range chainNames {
			if (origin == "" || origin == owner) && (owner == local.Name || s.chains.IsExported(local.Name, owner+name)) {
				chains = append(chains, owner+name)
			}
		}
	}
	return chains
}

func (r *chainReader) chooseDuration(limits ...time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(ChooseItem(r.random, limits...))))
}

// followUntilAccepted follows for a random time, and again at once after each refusal that has moved the reader back.
func (r *chainReader) followUntilAccepted(ctx context.Context) {
	for hasMoved := true; hasMoved; {
		// A deadline would reach the server, whose error can arrive before the context ends.
		following, cancel := context.WithCancel(ctx)
		timer := time.AfterFunc(time.Second+r.chooseDuration(time.Second, maxSubscriptionDuration), cancel)
		err := r.follow(r, following, r.points[len(r.points)-1])
		isInterrupted := following.Err() != nil
		timer.Stop()
		cancel()
		if err == nil || isInterrupted {
			return
		}
		step := checker.ReaderStep{Error: api.AsError(err, api.CodeInternal)}
		hasMoved = step.Error.Code == api.CodeFailedPrecondition && len(r.points) > 1
		if hasMoved {
			r.points = r.points[:max(1, len(r.points)-r.rewindCount)]
			r.rewindCount *= 2
			step.KeptCount = new(r.points[len(r.points)-1].keptCount)
			r.lastIDs.Clear()
		}
		r.recordStep(step)
	}
}

func (r *chainReader) recordStep(step checker.ReaderStep) {
	step.Reader, step.Return = r.index, r.session.Elapsed()
	r.session.history.Write(r.Realm, checker.SectionReaders, step)
}

// receive records events, after which the reader resumes from next.
func (r *chainReader) receive(next resumePoint, events ...api.Event) {
	next.keptCount = r.points[len(r.points)-1].keptCount + len(events)
	r.points, r.rewindCount = append(r.points, next), 1
	r.recordEvents(events)
}

func (r *chainReader) recordEvents(events []api.Event) {
	var step checker.ReaderStep
	for index := range events {
		step.Events = append(step.Events, checker.SummarizeReceivedEvent(&events[index]))
	}
	if len(events) > 0 {
		r.recordStep(step)
	}
	for _, event := range step.Events {
		if slices.Contains(r.Chains, event.Stream) {
			r.lastIDs.Store(event.Stream, event.ID)
		}
	}
}

func (r *chainReader) checkReceived(lastIDs map[string]string) error {
	for _, chain := range r.Chains {
		if id, _ := r.lastIDs.Load(chain); id != lastIDs[chain] {
			return fmt.Errorf("reader %d has not received the last event of %s", r.index, chain)
		}
	}
	return nil
}

func (r *chainReader) buildRequest() api.ReadEventsRequest {
	request := api.ReadEventsRequest{Realm: r.Origin, Wait: true, Stale: r.random.IntN(4) == 0, Limit: ChooseItem(r.random, 0, 0, 20)}
	if r.IsFiltered {
		request.Filter.Types = []string{checker.ChainEventType}
	}
	return request
}
