package builds

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/orchestrator"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	headquarters      = "hq"
	heartbeatInterval = 2 * time.Second
	leaseTimeout      = 12 * time.Second
)

var errLinkDown = errors.New("the link is down")

// realm is a store, the orchestrators on it and one worker.
type realm struct {
	*fleet
	name    string
	clock   realmClock
	policy  plan.Policy
	mirrors []*mirror
	// history has the facts of the own log. A restore replaces it, and the remaining fields too.
	history *history
	// restoreSerial is that of the last factRestored.
	restoreSerial int
	// lastExportTime is when a partition of headquarters last became readable.
	lastExportTime time.Duration
	// fetchedRunIDs has the runs of headquarters whose chunks a site holds. They arrived at fetchTimes.
	fetchedRunIDs map[string]bool
	fetchTimes    map[string]time.Duration

	store     *store
	exporter  *replica.Exporter
	realmID   string
	raftIndex core.RaftIndex
	// unobserved has the events that the last command has appended.
	unobserved []api.Event
	// plannedPosition is the sum of the ends of the logs at the last export plan that was empty.
	plannedPosition api.Position

	node *orchestrator.Orchestrator
	// nodeContext ends with the store, and stopNode stops only node.
	nodeContext            context.Context
	stopNode, stopAllNodes func()
	// executions is keyed by run ID.
	executions map[string]*execution

	// wants is keyed by ID. endedWants have not been checked yet.
	wants         map[string]*want
	endedWants    []*want
	openWantCount int
	// readable caches mapReadablePartitions for one position of the mirror of headquarters.
	readable         map[partitionName]bool
	readablePosition api.Position
	// records caches the reads of isInputNamed.
	records map[*run][]byte
}

func (f *fleet) addRealm(name string, policy plan.Policy) *realm {
	r := &realm{fleet: f, name: name, policy: policy, history: &history{}, wants: map[string]*want{}, clock: newRealmClock(f.WallTime())}
	r.policy.Realm = name
	f.realms = append(f.realms, r)
	r.openStore()
	require.NoError(f.t, r.store.machine.Restore(nil))
	r.applyEntry(core.Entry{})
	return r
}

func (r *realm) isHeadquarters() bool { return r.name == headquarters }

func (r *realm) view() *machine.View { return r.store.machine.View() }

// openStore replaces the store with an empty one.
func (r *realm) openStore() {
	opened, err := machine.Open(machine.Config{
		FS: vfs.NewMemory(), Directory: "store", Realm: r.name, HasNoUplink: r.isHeadquarters(),
		RetentionPolicy: model.RetentionPolicy{},
		Resources: indexedlog.NewResources(indexedlog.ResourceOptions{
			ReadConcurrency: 1, SegmentBytes: 1,
			Index: index.ResourceOptions{MemtableEvents: 4096, NewIDKey: index.IDKey{1}},
		}),
		CallUplink: r.callUplink,
		CallPeers:  func(placement.Copyset, []byte) ([]byte, error) { return nil, errLinkDown },
		OnChange:   r.copyNewEvents,
	})
	require.NoError(r.t, err)
	r.store = &store{realm: r, machine: opened}
	r.exporter = replica.NewExporter(&r.policy, r.isHeadquarters(), opened.View)
	r.realmID, r.plannedPosition = r.generateID("realm-"), 0
	r.nodeContext, r.stopAllNodes = context.WithCancel(r.ctx)
	r.executions, r.records = map[string]*execution{}, map[*run][]byte{}
}

func (r *realm) callUplink(request []byte) ([]byte, error) {
	if r.isHeadquarters() || !r.mirrors[0].link.isUp {
		return nil, errLinkDown
	}
	return r.realms[0].view().ServeUplinkRequest(request, func(string) error { return nil })
}

func (r *realm) copyNewEvents(change machine.Change) {
	for _, event := range change.Events {
		event.Stream, event.Type, event.Data = strings.Clone(event.Stream), strings.Clone(event.Type), slices.Clone(event.Data)
		r.unobserved = append(r.unobserved, event)
	}
}

func (r *realm) applyEntry(entry core.Entry) {
	r.raftIndex++
	entry.Index, entry.Time, entry.RealmID, entry.Format = r.raftIndex, r.clock.read(), r.realmID, format.Newest
	require.NoError(r.t, r.store.machine.Apply([]core.Entry{entry}))
}

// commitCommand applies command, which its proposer has derived from the snapshot planned.
func (r *realm) commitCommand(command []byte, planned snapshot) (answer appendAnswer) {
	proposal := machine.NewProposal(command, func(results []api.AppendResult, err error) { answer = appendAnswer{results, err} })
	r.applyEntry(core.Entry{Commands: [][]byte{command}, Proposals: []core.Proposal{proposal}})
	events := r.unobserved
	r.unobserved = nil
	for _, event := range events {
		r.observeEvent(event, planned)
	}
	if len(events) > 0 {
		r.pendingWakeups = append(r.pendingWakeups, &r.store.ownLogChanged)
	}
	return answer
}

func (r *realm) commitAppends(appends ...api.StreamAppend) error {
	return r.commitCommand(machine.EncodeAppend(appends), nil).err
}

// scheduleProposals decides when the appends that the orchestrators have started commit, and what their callers learn.
func (r *realm) scheduleProposals() {
	proposals := r.store.takeProposals()
	if len(proposals) == 0 {
		return
	}
	target, planned := r.store, r.takePlanningSnapshot()
	for _, proposed := range proposals {
		if proposed.appends == nil {
			r.after(r.DrawDuration(2*time.Millisecond), func() { proposed.answer <- appendAnswer{} })
			continue
		}
		if proposed.isFromClient {
			proposed.appends = r.replaceRandomIDs(proposed.appends)
		}
		delay := r.DrawDuration(10 * time.Millisecond)
		if r.hasFaults && r.DrawBool(r.slowCommitProbability) {
			delay = r.DrawDuration(time.Second)
		}
		r.after(delay, func() {
			if r.store == target {
				proposed.answer <- r.decideProposal(proposed, planned)
			}
		})
	}
}

func (r *realm) decideProposal(proposed *proposal, planned snapshot) appendAnswer {
	isDisturbed := r.isActive(featureFailovers) && r.hasFaults && r.DrawBool(0.02)
	if isDisturbed && r.DrawBool(0.3) {
		return appendAnswer{err: api.Errorf(api.CodeUnavailable, "injected outage")}
	}
	var answer appendAnswer
	if !isDisturbed || r.DrawBool(0.7) {
		answer = r.commitCommand(machine.EncodeAppend(proposed.appends), planned)
		// The fold would otherwise race with the caller.
		r.runOrchestrators()
	}
	if isDisturbed {
		r.logf("%s: an append has an unknown outcome", r.name)
		return appendAnswer{err: api.Errorf(api.CodeOutcomeUnknown, "injected loss of an answer")}
	}
	return answer
}

// startNode starts an orchestrator that has no state and takes itself for the leader.
func (r *realm) startNode() {
	name, nonceCount, stateMachine := r.generateID("n"), 0, r.store.machine
	if r.fetchedRunIDs == nil {
		r.fetchedRunIDs, r.fetchTimes = map[string]bool{}, map[string]time.Duration{}
	}
	var upstreams []string
	if r.name != headquarters {
		upstreams = []string{headquarters}
	}
	node := orchestrator.New(orchestrator.Config{
		Store: r.store, Realm: r.name, Node: name, Now: r.clock.read, TrustedRealms: []string{headquarters}, Upstreams: upstreams,
		Leadership:        func() (bool, <-chan struct{}) { return true, nil },
		HeartbeatInterval: heartbeatInterval, LeaseTimeout: leaseTimeout,
		GenerateNonce: func() string {
			nonceCount++
			return fmt.Sprint(name, "s", nonceCount)
		},
		AreExported: r.exporter.ArePartitionsExported, HidesLineage: r.exporter.HidesLineage, AwaitsOutput: r.lacksOutput, LacksOutput: r.lacksOutput,
		ReadBuildState:      stateMachine.ReadBuildState,
		ListAbandonedRanges: func() []api.LostRange { return stateMachine.View().ListLostRanges() },
		ReadView: func() orchestrator.StoreView {
			if r.isHeadquarters() && r.isActive(featurePlacedMirrors) {
				return buildtest.RemoteView{View: stateMachine.View()}
			}
			return stateMachine.View()
		},
		ReadListStart: func() api.Position {
			if floor := stateMachine.View().Floor().Position; floor > 0 {
				return floor + 1
			}
			return 0
		},
		FS: vfs.NewMemory(), Directory: "builds",
	})
	ctx, stop := context.WithCancel(r.nodeContext)
	r.node, r.stopNode = node, stop
	r.goroutines.Go(func() {
		if err := node.Run(ctx); err != nil {
			r.t.Error(err)
		}
	})
}

// failOver starts another scheduler. The deposed one may race with it for a while.
func (r *realm) failOver() {
	r.logf("%s: failover", r.name)
	if r.DrawBool(0.5) {
		r.after(r.DrawDuration(time.Second), r.stopNode)
	} else {
		r.stopNode()
		r.runOrchestrators()
	}
	r.startNode()
}

// recordExports commits the export plans that are due.
func (r *realm) recordExports() {
	sumEnds := func() api.Position {
		sum := r.view().Position()
		for _, m := range r.mirrors {
			sum += m.readPosition()
		}
		return sum
	}
	for sumEnds() != r.plannedPosition {
		appends, err := r.exporter.Plan(&plan.View{Local: &plan.Report{}}, true)
		if err != nil {
			r.logf("%s: export plan: %v", r.name, err)
		}
		if len(appends) == 0 && err == nil {
			r.plannedPosition = sumEnds()
		}
		if len(appends) == 0 || r.commitAppends(appends...) != nil {
			return
		}
	}
}
