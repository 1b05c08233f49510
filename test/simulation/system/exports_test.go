package system

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

const exportPlanInterval = 200 * time.Millisecond

// Every node of headquarters exports fixedExports to the filtered realms, and each boot some of optionalExports.
var (
	fixedExports    = []string{"hq/probe", "hq/sensor-1"}
	optionalExports = []string{"hq/sensor-2", "hq/sensor-5", "hq/sensor-7", "hq/sensor-9"}
)

func TestExportsSurviveRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 6, func(t *testing.T, seed uint64) { runExports(t, seed) })
}

func TestNewSiteJoinsAfterHiddenBlocksUnderRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		f.drawExportTopology()
		f.connectLastSiteLate()
		if seed%2 == 0 {
			f.runFaultPhasesWhileDeleting()
			f.requireExportedHeads()
		} else {
			f.runFaultPhases()
			f.requireExportedStreams()
		}
	})
}

// connectLastSiteLate lets headquarters append blocks without an exported event first.
func (f *fleet) connectLastSiteLate() {
	hq := f.realms[0]
	f.absentSite = f.realms[len(f.realms)-1]
	for _, link := range f.uplinks {
		link.heal()
	}
	f.After(15*time.Second, func() { f.absentSite = nil })
	for index := range 9 {
		f.After(time.Duration(5+index/3*4)*time.Second, func() {
			events := []api.NewEvent{f.newEvent(blockBytes), f.newEvent(0)}
			hq.sendAppend([]api.StreamAppend{{Stream: "hq/hidden", ExpectedVersion: api.AnyVersion, Events: events}}, clientTimeout, ignoreAnswer)
		})
	}
}

func TestRunsWithExportsReachEveryMechanism(t *testing.T) {
	missing := []string{"exports/refused_read", "exports/resent_event", "exports/partition_event", "exports/relayed_transfer", "exports/refused_taint"}
	for seed := uint64(1); seed <= 30 && len(missing) > 0; seed++ {
		counts := runExports(t, seed).counts
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts[name] > 0 })
	}
	require.Empty(t, missing)
}

// drawExportTopology filters the log of headquarters for west, which may also get it through east, and otherwise for both.
func (f *fleet) drawExportTopology() {
	for _, name := range []string{"hq", "east", "west"} {
		f.addRealm(name, simulation.DrawItem(f.Scheduler, 1, 3, 3, 5)).Network.DrawConditions()
	}
	hq, east, west := f.realms[0], f.realms[1], f.realms[2]
	f.addUplink(east, hq)
	f.addUplink(west, hq)
	hq.filteredRealms = []*realm{east, west}
	if f.DrawBool(0.5) {
		f.addUplink(west, east, hq.name)
		hq.filteredRealms = []*realm{west}
	}
}

func runExports(t *testing.T, seed uint64) *fleet {
	f := newFleet(t, seed)
	f.drawExportTopology()
	f.runFaultPhases()
	f.requireExportedStreams()
	return f
}

func (f *fleet) requireExportedStreams() {
	hq := f.realms[0]
	hq.exportsAllOptional = true
	simulation.CutPower(hq.Nodes...)
	hq.repairNodes()
	for _, site := range hq.filteredRealms {
		for _, node := range site.Nodes {
			site.waitWithTimeout(deliveryTimeout, "delivery: node "+node.Name+" has every exported stream", func() bool {
				return node.IsResponsive() && site.servers[node].hasExportedStreams(hq)
			})
		}
	}
}

func (s *server) newExporter() *replica.Exporter {
	r, policy := s.realm, s.realm.policy
	policy.Exports = api.NewOpenRules(r.name)
	if len(r.filteredRealms) > 0 {
		prefixes := slices.DeleteFunc(slices.Clone(optionalExports), func(string) bool { return !r.exportsAllOptional && s.DrawBool(0.5) })
		policy.Exports = api.PrefixRules{{Realms: []string{"*"}, Prefixes: append(prefixes, fixedExports...)}}
		for _, other := range s.realms {
			if !other.hasFilteredCopy(r) {
				policy.Exports = append(policy.Exports, api.PrefixRule{Realms: []string{other.name}, Prefixes: []string{r.name + "/"}})
			}
		}
	}
	return replica.NewExporter(&policy, true, s.View)
}

func (r *realm) hasFilteredCopy(origin *realm) bool { return slices.Contains(origin.filteredRealms, r) }

// isHiddenFromRequester reports whether the realm that has requested the taint id may not have the partition name.
func (b *builds) isHiddenFromRequester(id, name string) bool {
	requester := b.realm
	if origin, _, isImported := model.SplitImportedID(id); isImported {
		requester = b.findRealm(origin)
	}
	return name != "" && requester.hasFilteredCopy(b.findRealm(partition.Realm(name))) && !hasAnyPrefix(name, "hq/rollup/", "hq/forecast/")
}

// checkTaintPermission verifies that the event end refuses its taint exactly if the requester may not have the partition.
func (b *builds) checkTaintPermission(end api.Event) {
	_, id := model.SplitStream(end.Stream)
	name := b.lineage.taintPartitions[id]
	isHidden := b.isHiddenFromRequester(id, name)
	if isHidden != (end.Type == model.TypeTaintRefused) {
		b.Failf("exports: taint %s/%s of %s ends with %s", b.realm.name, id, name, end.Type)
	}
	if isHidden {
		b.counts["exports/refused_taint"]++
	}
}

// recordExports does not wait for its previous plan, so plans also race within one node.
func (s *shipper) recordExports() {
	status := s.node.Status()
	if !status.Confirmed {
		return
	}
	appends, err := s.exporter.Plan(s.view, status.State == api.StateLeader)
	if err != nil && !isCausedByFault(err) {
		s.Failf("exports: node %s cannot plan: %w", s.node.Name, err)
	}
	if len(appends) > 0 {
		s.proposeRecords(appends...)
	}
}

func (s *shipper) proposeRecords(appends ...api.StreamAppend) {
	appends[0].Events[0].Metadata = []byte(s.generateID())
	command := machine.EncodeAppend(appends)
	s.realm.history.attempts[string(command)] = &attempt{appends: appends}
	s.proposeCommand(command, ignoreAnswer)
}

func hasAnyPrefix(stream string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(stream, prefix) })
}

// isRedacted reports whether a filtered copy has the events of stream with other data.
func isRedacted(stream string) bool {
	return stream == model.InvalidationStream("hq") || stream == model.RelayedStream("hq") || strings.HasPrefix(stream, model.KindTaint.Stream("hq", ""))
}

// mayHave states, without package export, which streams of headquarters a filtered realm may ever hold.
func (r *realm) mayHave(hq *realm, stream string) bool {
	switch kind, name := model.SplitStream(stream); kind {
	case model.KindOutbox:
		return name == r.name
	case model.KindWant, model.KindTaint:
		return strings.HasPrefix(name, model.ImportedID(r.name, ""))
	case model.KindJob:
		return name == "published" || stream == model.CatalogStream(hq.name)
	case model.KindPartition:
		r.fleet.counts["exports/partition_event"]++
		return hasAnyPrefix(name, "rollup/", "forecast/") && slices.ContainsFunc(r.history.streams[model.KindOutbox.Stream(r.name, hq.name)], func(position api.Position) bool {
			message, _ := model.Decode[model.Message](*r.history.eventAt(position))
			return message.Want != nil && model.PartitionStream(message.Want.Partition) == stream
		})
	}
	own := []string{"hq/$realm", "hq/$exports/" + r.name + "/", "hq/$grants/" + r.name + "/"}
	return isRedacted(stream) || hasAnyPrefix(stream, slices.Concat(own, fixedExports, optionalExports)...)
}

// checkExportedEvent returns stored with the data that it has at origin.
func (c readCheck) checkExportedEvent(origin *realm, stored api.Event) api.Event {
	if !c.realm.mayHave(origin, stored.Stream) {
		c.Failf("exports: node %s returns %s", c.node.Name, formatEvent(stored))
	}
	if isRedacted(stored.Stream) || hasAnyPrefix(stored.Stream, "hq/$exports/", model.KindPartition.Stream("hq", "")) {
		if record, _ := model.Decode[model.PartitionRecord](stored); slices.ContainsFunc(record.Inputs, c.isOfAnotherSite) {
			c.Failf("exports: node %s returns a record with an input of another site: %s", c.node.Name, stored.Data)
		}
		stored.Data = origin.history.eventAt(stored.Position).Data
	}
	return stored
}

func (c readCheck) isOfAnotherSite(input api.Instance) bool {
	return !hasAnyPrefix(input.Partition, "hq/", c.realm.name+"/")
}

// isRefusedByExports reports whether err is a correct refusal to read stream from a filtered copy.
func (c readCheck) isRefusedByExports(origin *realm, stream string, err error) bool {
	if !c.realm.hasFilteredCopy(origin) {
		return false
	}
	if api.CodeOf(err) == api.CodePermissionDenied && !hasAnyPrefix(stream, fixedExports...) {
		c.counts["exports/refused_read"]++
		return true
	}
	return api.CodeOf(err) == api.CodeUnavailable
}

// replayFiltered verifies that each stream of a filtered copy is a prefix, and that fixedExports lack nothing.
func (c readCheck) replayFiltered(origin *realm) error {
	page, err := c.view.ReadEvents(api.ReadEventsRequest{Realm: origin.name, Limit: api.MaxPageEvents, Stale: c.isStale})
	if err != nil {
		return err
	}
	if page.End && api.Position(page.Cursor) < c.minEnds[origin] {
		c.Failf("linearizable read: node %s ends realm %s at position %d, although %d was visible before the call", c.node.Name, origin.name, page.Cursor, c.minEnds[origin])
	}
	eventCounts := map[string]api.Version{}
	for _, stored := range page.Events {
		c.checkEvent(origin, stored)
		if stored.Version != eventCounts[stored.Stream] {
			c.Failf("gapless: node %s replays %s after %d events of its stream", c.node.Name, formatEvent(stored), eventCounts[stored.Stream])
		}
		if api.Cursor(stored.Position) != stored.Cursor {
			c.counts["exports/resent_event"]++
		}
		eventCounts[stored.Stream]++
	}
	for _, expected := range origin.history.events[:page.Cursor] {
		if hasAnyPrefix(expected.Stream, fixedExports...) && expected.Version >= eventCounts[expected.Stream] {
			c.Failf("gapless: node %s replays realm %s up to %d without %s", c.node.Name, origin.name, page.Cursor, formatEvent(expected))
		}
	}
	return nil
}

// hasExportedStreams reports whether s returns all events of the configured prefixes. It also checks everything that s stores.
func (s *server) hasExportedStreams(hq *realm) bool {
	for _, expected := range hq.history.events {
		if hasAnyPrefix(expected.Stream, slices.Concat(fixedExports, optionalExports)...) && expected.Version == hq.history.findLastVersion(expected.Stream) {
			page, err := s.View().ReadStream(api.ReadStreamRequest{Stream: expected.Stream, Limit: 1})
			if err != nil || page.LastVersion != expected.Version {
				return false
			}
		}
	}
	return s.checkStoredRows(hq) == nil && readCheck{server: s, view: s.View()}.replayFiltered(hq) == nil
}

func (s *server) checkStoredRows(hq *realm) error {
	log, err := s.MirrorLog(hq.name)
	for page := (indexedlog.RangePage{}); err == nil && !page.Done; {
		page, err = log.ReadRange(indexedlog.RangeRequest{First: page.Next, Last: log.End()})
		for _, stored := range page.Events {
			isPlaceholder := fmt.Sprint(stored.Stream, stored.ID, stored.Type, string(stored.Data), string(stored.Metadata)) == "$hidden$hidden"
			if !isPlaceholder && !s.realm.mayHave(hq, stored.Stream) {
				s.Failf("exports: node %s stores %s", s.node.Name, formatEvent(stored))
			}
		}
	}
	return err
}
