package traffic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/test/checker"
)

const (
	// groupSlotCount groups of a realm are in use. Each slot gets a third of the
	// operations of the one before it, so the first is contended, and the retries
	// in the last come minutes after the original, across restarts and snapshots.
	groupSlotCount = 7
	// maxPaddingBytes exceeds the size of a block.
	maxPaddingBytes = 300 << 10
	// rareEventType is the type that filters select.
	rareEventType = "Alarm"
)

// groupPool has the groups in use of one realm.
type groupPool struct {
	prefix     string
	mutex      sync.Mutex
	slots      [groupSlotCount]*group
	groupCount int
}

// group generates requests for the streams of one checker group.
type group struct {
	name string
	// operationCount is guarded by groupPool.mutex.
	operationCount int

	mutex sync.Mutex
	// eventCounts has the highest count of events that an answer has shown, by stream.
	eventCounts map[string]api.Version
	// sent has all generated appends, and unresolved those whose latest attempt failed because of a fault.
	sent, unresolved [][]api.StreamAppend
}

// reserveOperation returns a group on which the caller must record exactly one operation.
func (p *groupPool) reserveOperation(random *rand.Rand) *group {
	slot := 0
	for slot < groupSlotCount-1 && random.IntN(3) == 0 {
		slot++
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slots[slot] == nil || p.slots[slot].operationCount == checker.GroupOperationCount {
		p.groupCount++
		p.slots[slot] = &group{name: fmt.Sprint(p.prefix, p.groupCount), eventCounts: map[string]api.Version{}}
	}
	p.slots[slot].operationCount++
	return p.slots[slot]
}

// chooseStreamPrefix returns a prefix of the streams of a recent group.
func (p *groupPool) chooseStreamPrefix(random *rand.Rand) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return fmt.Sprint(p.prefix, max(1, p.groupCount-random.IntN(10)), ChooseItem(random, "", "/", "/0"))
}

func (g *group) formatStream(index int) string { return fmt.Sprint(g.name, "/", index) }

// generateAppend returns a new append, a retry, or one that reuses event IDs wrongly. The caller must not modify it.
func (g *group) generateAppend(random *rand.Rand, description Workload) (appends []api.StreamAppend) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch choice := random.IntN(100); {
	case choice < 50 && len(g.unresolved) > 0:
		appends, g.unresolved = g.unresolved[0], g.unresolved[1:]
		return appends
	case choice < 10 && len(g.sent) > 0:
		return ChooseItem(random, g.sent...)
	case choice < 18 && len(g.sent) > 0:
		return g.alterAppend(random, ChooseItem(random, g.sent...))
	}
	for partIndex, streamIndex := range random.Perm(checker.GroupStreamCount)[:ChooseItem(random, 1, 1, 2, checker.GroupStreamCount)] {
		part := api.StreamAppend{Stream: g.formatStream(streamIndex)}
		part.ExpectedVersion = g.chooseExpectedVersion(random, part.Stream)
		if isCondition := partIndex > 0 && random.IntN(4) == 0; !isCondition {
			for range 1 + random.IntN(description.BatchEvents) {
				part.Events = append(part.Events, generateEvent(random))
			}
			// One stream is never sealed, so that every group accepts appends.
			part.Events[len(part.Events)-1].Seal = streamIndex > 0 && random.IntN(100) == 0
		}
		appends = append(appends, part)
	}
	if random.Float64() < description.LargeEventShare {
		appends[0].Events[0].Data = []byte(`"` + strings.Repeat("x", random.IntN(maxPaddingBytes)) + `"`)
	}
	g.sent = append(g.sent, appends)
	return appends
}

func generateEvent(random *rand.Rand) api.NewEvent {
	event := workload.NewSensorEvent(random, random.IntN(1000), time.Now())
	if random.IntN(10) == 0 {
		event.Type = rareEventType
	}
	return event
}

func (g *group) chooseExpectedVersion(random *rand.Rand, stream string) api.Version {
	lastVersion := g.eventCounts[stream] - 1
	if random.IntN(10) == 0 {
		return ChooseItem(random, api.NoStream, api.StreamExists, lastVersion+1, max(lastVersion-1, 0))
	}
	return ChooseItem(random, lastVersion, api.AnyVersion)
}

// alterAppend returns a copy of original with one change in its first stream.
func (g *group) alterAppend(random *rand.Rand, original []api.StreamAppend) []api.StreamAppend {
	appends := cloneAppends(original, nil)
	part := &appends[0]
	switch random.IntN(5) {
	case 0:
		part.ExpectedVersion = g.chooseExpectedVersion(random, part.Stream)
	case 1:
		part.Events[0].Data = generateEvent(random).Data
	case 2:
		part.Events = slices.Insert(part.Events, 0, generateEvent(random))
	case 3:
		part.Events[len(part.Events)-1] = generateEvent(random)
	default:
		part.Events = part.Events[random.IntN(len(part.Events)):]
	}
	return appends
}

// cloneAppends returns a copy of appends in which every event has metadata.
func cloneAppends(appends []api.StreamAppend, metadata []byte) []api.StreamAppend {
	appends = slices.Clone(appends)
	for partIndex := range appends {
		events := slices.Clone(appends[partIndex].Events)
		for index := range events {
			events[index].Metadata = metadata
		}
		appends[partIndex].Events = events
	}
	return appends
}

func (g *group) observeVersion(stream string, lastVersion api.Version) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.eventCounts[stream] = max(g.eventCounts[stream], lastVersion+1)
}

func (g *group) scheduleRetry(appends []api.StreamAppend) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.unresolved = append(g.unresolved, appends)
}
