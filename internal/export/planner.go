package export

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// A plan takes no further subscriber once it has maxPlanEvents events or maxPlanBytes of data.
const (
	maxPlanEvents = 2000
	maxPlanBytes  = 1 << 20
)

// Config is a node's configuration of exports.
type Config struct {
	Realm string
	Rules api.PrefixRules
	// AcceptsLinks is false on a node that only dials.
	AcceptsLinks bool
	// IsUpstream reports whether origin is mirrored over an uplink.
	IsUpstream func(origin string) bool
	// MayRelay reports whether the realm remote may mirror origin from this one.
	MayRelay func(remote, origin string) bool
}

// NeedsPolicy reports whether the node must not serve its realm's log before that has a policy.
func (c *Config) NeedsPolicy() bool {
	return c.AcceptsLinks && !slices.ContainsFunc(c.Rules, func(rule api.PrefixRule) bool {
		return slices.Contains(rule.Realms, "*") && slices.Contains(rule.Prefixes, c.Realm+"/")
	})
}

// Snapshot is the committed part of a Log.
type Snapshot struct {
	*Log
	End api.Position
	// WatchedEnd is that of event.MirrorVersion.
	WatchedEnd api.Position
	// RemoteIndexEnd is how far other nodes have indexed a mirror whose end this node does not store.
	RemoteIndexEnd api.Position
	// Format is that of the realm that holds the log.
	Format format.Version
	// Gaps are those of the archive of the own log, in ascending order.
	Gaps []eventlog.Range
	// AcceptsTombstones, unless nil, reports whether a subscribed realm is known to have format.V4. It is for the own log.
	AcceptsTombstones func(realm string) bool
}

// Planner decides what a realm's leader records about its exports. Its state is only a cache of
// the logs, and each plan is conditional on the records that it was derived from. So plans
// may fail, and several nodes may plan at once.
type Planner struct {
	config Config
	// requestScans has the search of each log for requests.
	requestScans map[*Log]*requestScan
	// requests have been read, but their effect is not in the own log yet.
	requests []receivedRequest

	// subscribers is sorted, and current at position subscribersEnd.
	subscribers    []*subscriberState
	subscribersEnd api.Position
	// firstSteps plan the first selections.
	firstSteps map[subscriber]*step[selectionPlan]

	startTask func(func())
	stepEnded chan struct{}
	stepCount int
}

// requestScan has read the requests of one log up to end. The result of step continues it up to stepEnd.
type requestScan struct {
	end, stepEnd api.Position
	step         *step[[]receivedRequest]
}

type receivedRequest struct {
	Request
	// server is the realm whose log has the request.
	server string
}

// plan is one call of Planner.Plan.
type plan struct {
	*Planner
	own     Snapshot
	mirrors map[string]Snapshot
	policy  *Policy
	catalog *catalog

	appends               []api.StreamAppend
	eventCount, byteCount int
	// firstSlot and slotCount describe the slots, which all backfills of the plan share.
	firstSlot api.Version
	slotCount int
}

// NewPlanner returns a Planner.
func NewPlanner(config Config) *Planner {
	return &Planner{
		config: config, requestScans: map[*Log]*requestScan{}, firstSteps: map[subscriber]*step[selectionPlan]{},
		startTask: func(task func()) { task() },
	}
}

// Plan returns the next atomic append, which is empty if none is due. It may return one with an error,
// so that a damaged mirror delays no other subscriber. The parameter mirrors is keyed by realm. A node
// that does not lead plans only the first policy.
func (p *Planner) Plan(own Snapshot, mirrors map[string]Snapshot, isLeader bool) ([]api.StreamAppend, error) {
	policy, err := own.ReadPolicy(own.End)
	if err != nil {
		return nil, err
	}
	next := &plan{Planner: p, own: own, mirrors: mirrors, policy: policy}
	switch {
	case policy == nil && p.config.NeedsPolicy():
		next.addPolicy(api.NoStream, slices.DeleteFunc(slices.Sorted(maps.Keys(mirrors)), p.config.IsUpstream))
	case !isLeader:
	case policy == nil:
		// A relay that restricts nothing of its own still passes requests on.
		next.policy = &Policy{version: api.NoStream}
		err = next.answerRequests()
	case len(policy.Rules)+len(p.config.Rules) > 0 && !bytes.Equal(model.Encode(policy.Rules), model.Encode(p.config.Rules)):
		next.addPolicy(policy.version, policy.Legacy)
	default:
		err = next.addSelections()
	}
	return next.appends, err
}

// ReservesPositions reports whether appends, a result of Planner.Plan, has the slots of a backfill.
func ReservesPositions(appends []api.StreamAppend) bool {
	return slices.ContainsFunc(appends, func(part api.StreamAppend) bool { return strings.HasSuffix(part.Stream, reservedName) })
}

func (p *plan) addPolicy(expected api.Version, legacy []string) {
	p.addRecord(p.own.realm+policyName, expected, api.NewEvent{Type: "ExportsConfigured", Data: model.Encode(Policy{Rules: p.config.Rules, Legacy: legacy})})
}

func (p *plan) addRecord(stream string, expected api.Version, record api.NewEvent) {
	record.ID = formatEventID(expected + 1)
	p.addPart(api.StreamAppend{Stream: stream, ExpectedVersion: expected, Events: []api.NewEvent{record}})
}

// addPart adds a part with one event.
func (p *plan) addPart(part api.StreamAppend) {
	p.appends = append(p.appends, part)
	p.eventCount++
	p.byteCount += len(part.Events[0].Data)
}

func (p *plan) hasPart(stream string) bool {
	return slices.ContainsFunc(p.appends, func(part api.StreamAppend) bool { return part.Stream == stream })
}

func (p *plan) isFull() bool { return p.eventCount >= maxPlanEvents || p.byteCount >= maxPlanBytes }

func formatEventID(version api.Version) string { return strconv.FormatInt(int64(version), 10) }

func (p *plan) addSelections() error {
	reserved, err := p.own.events.Head(p.own.realm+reservedName, p.own.End)
	if err = errors.Join(err, p.refreshSubscribers()); err != nil {
		return err
	}
	p.catalog, err = p.own.readCatalog(p.own.End)
	if err != nil {
		return err
	}
	p.firstSlot = reserved.Version + 1
	err = p.answerRequests()
	for _, state := range p.subscribers {
		if !p.isFull() {
			err = errors.Join(err, p.advanceSubscriber(state))
		}
	}
	if p.slotCount > 0 {
		slots := make([]api.NewEvent, p.slotCount)
		for index := range slots {
			slots[index] = api.NewEvent{ID: formatEventID(p.firstSlot + api.Version(index)), Type: "PositionReserved", Data: []byte("{}")}
		}
		p.appends = append(p.appends, api.StreamAppend{Stream: p.own.realm + reservedName, ExpectedVersion: reserved.Version, Events: slots})
	}
	if len(p.appends) > 0 && !p.hasPart(p.own.realm+policyName) {
		p.appends = append(p.appends, api.StreamAppend{Stream: p.own.realm + policyName, ExpectedVersion: p.policy.version})
	}
	return err
}

// findIndexedEnd limits a search to the indexed events, so that planning never indexes a backlog.
func (s Snapshot) findIndexedEnd() api.Position {
	return min(s.End, max(s.events.IndexEnd(), s.RemoteIndexEnd))
}

// findUnexamined returns the indexed positions after examined that may have an event of a watched stream, or an empty
// range that starts at the first such position.
func (s Snapshot) findUnexamined(examined api.Position) eventlog.Range {
	if examined >= s.WatchedEnd {
		examined = max(examined, s.End)
	}
	return eventlog.Range{First: examined + 1, Last: min(s.findIndexedEnd(), s.WatchedEnd)}
}

// readRequests adds the new requests of source to p.requests, or starts to read them.
func (p *plan) readRequests(source Snapshot) error {
	scan := p.requestScans[source.Log]
	if scan == nil {
		scan = &requestScan{}
		p.requestScans[source.Log] = scan
	}
	err := p.collectRequests(scan)
	bounds := source.findUnexamined(scan.end)
	if scan.step != nil {
		return err
	}
	scan.end = bounds.First - 1
	if bounds.First <= bounds.Last {
		scan.stepEnd = bounds.Last
		scan.step = startStep(p.Planner, func(received *[]receivedRequest) (bool, error) {
			err := source.visitSurvivingEvents(source.realm+subscribersName, bounds, func(stored api.Event) error {
				if request := (Request{}); decodeRecord(stored, &request) == nil && request.validate() == nil {
					*received = append(*received, receivedRequest{Request: request, server: source.realm})
				}
				return nil
			})
			return err == nil && len(*received) > 0, err
		})
	}
	return errors.Join(err, p.collectRequests(scan))
}

func (p *plan) collectRequests(scan *requestScan) error {
	ended := scan.step
	if !ended.isReady() {
		return nil
	}
	scan.step = nil
	if ended.err == nil {
		p.requests = append(p.requests, ended.result...)
		scan.end = scan.stepEnd
	}
	return ended.err
}

func (p *plan) answerRequests() error {
	failures := p.readRequests(p.own)
	for _, realm := range slices.Sorted(maps.Keys(p.mirrors)) {
		failures = errors.Join(failures, p.readRequests(p.mirrors[realm]))
	}
	legacy := slices.Clone(p.policy.Legacy)
	p.requests = slices.DeleteFunc(p.requests, func(request receivedRequest) bool {
		isDone, err := p.answerRequest(request)
		failures = errors.Join(failures, err)
		if !p.servesOwnLog(request.server) || !p.policy.IsLegacy(request.Realm) {
			return isDone
		}
		legacy = slices.DeleteFunc(legacy, func(realm string) bool { return realm == request.Realm })
		return false
	})
	if len(legacy) < len(p.policy.Legacy) {
		p.addPolicy(p.policy.version, legacy)
	}
	return failures
}

// servesOwnLog reports whether server is this realm, or may relay its log.
func (p *plan) servesOwnLog(server string) bool {
	return server == p.own.realm || p.policy.Rules.Allows(server, p.own.realm+"/")
}

// answerRequest adds a first selection, or passes the request of a relay toward its origin. A request
// that the configuration does not allow stays open, because the configuration can change.
func (p *plan) answerRequest(request receivedRequest) (isDone bool, err error) {
	isLocal := request.server == p.own.realm
	if request.Origin == p.own.realm {
		stream := p.own.formatSelectionStream(request.subscriber())
		isDone, err = p.own.hasStream(stream, p.own.End)
		if isDone {
			delete(p.firstSteps, request.subscriber())
		}
		isAllowed := p.policy.version != api.NoStream && p.servesOwnLog(request.server)
		if isDone || err != nil || !isAllowed || p.isFull() || p.hasPart(stream) {
			return isDone, err
		}
		return false, p.addSubscriber(request.Request)
	}
	if isLocal || request.server == request.Origin || !p.config.MayRelay(request.server, request.Origin) {
		return true, nil
	}
	part := NewRequestAppend(p.own.realm, request.Request)
	isDone, err = p.own.events.MayHaveID(part.Stream, part.Events[0].ID)
	if !isDone && err == nil && !p.hasPart(part.Stream) {
		p.addPart(part)
	}
	return isDone, err
}
