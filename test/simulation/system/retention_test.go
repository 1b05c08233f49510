package system

import (
	"errors"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/simulation"
)

// retention makes a realm delete all that it can, as with a budget of nothing.
type retention struct {
	// archive has the deleted events. It is nil in a realm that deletes nothing.
	archive *machinetest.Node
	// checkpointAppends and floors are keyed by command.
	floors            map[string]api.Position
	checkpointAppends map[string][]api.StreamAppend
	// isCutOff is true during the work that must not depend on archive, and isApplying during that which must not even try.
	isCutOff, isApplying bool
	// needsPermits makes a site ask the archive of headquarters, while exceedsBudget is true.
	needsPermits, exceedsBudget bool
}

func TestFleetSurvivesRandomFaultsWhileDeleting(t *testing.T) {
	simulation.RunSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		f.drawTopology()
		f.runFaultPhasesWhileDeleting()
	})
}

func (r *realm) enableRetention() {
	r.retention = retention{archive: machinetest.NewRealm(r.fleet.t, "archive", 0), floors: map[string]api.Position{}, checkpointAppends: map[string][]api.StreamAppend{}}
}

func (f *fleet) runFaultPhasesWhileDeleting() {
	for _, r := range f.realms {
		r.enableRetention()
		for blockIndex := range 30 {
			f.After(time.Duration(5+2*blockIndex)*time.Second, func() { r.sendAppend(r.newAppend(blockBytes), clientTimeout, ignoreAnswer) })
		}
	}
	f.runFaultPhases()
	require.Positive(f.t, f.counts["raised_floors"])
}

func TestFilteredCopiesSurviveRandomFaultsWhileDeleting(t *testing.T) {
	simulation.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		f.drawExportTopology()
		f.runFaultPhasesWhileDeleting()
		f.requireExportedHeads()
	})
}

func (f *fleet) requireExportedHeads() {
	for _, site := range f.realms[0].filteredRealms {
		for _, node := range site.Nodes {
			site.waitWithTimeout(deliveryTimeout, "delivery: node "+node.Name+" has deleted files and has the head of every exported stream", func() bool {
				return node.IsResponsive() && site.servers[node].hasExportedHeads(f.realms[0])
			})
		}
	}
}

func (s *server) hasExportedHeads(hq *realm) bool {
	log, err := s.MirrorLog(hq.name)
	mirrored, _ := s.Origin(hq.name)
	deleted := eventlog.Range{First: 1, Last: mirrored.Deleted.Floor.Position}
	return err == nil && deleted.Last > 0 && !log.CanDrop(deleted) && !slices.ContainsFunc(hq.history.events, func(expected api.Event) bool {
		if !hasAnyPrefix(expected.Stream, fixedExports...) {
			return false
		}
		head, err := log.Head(expected.Stream, s.ReadablePosition(hq.name))
		return err != nil || head.Version != hq.history.findLastVersion(expected.Stream)
	})
}

// deletesMirror reports whether the mirror of headquarters gets a floor.
func (s *server) deletesMirror() bool {
	return s.realm.archive != nil && s.realm.hasFilteredCopy(s.realms[0])
}

func (s *server) isMirrorDeleted(err error) bool {
	return s.deletesMirror() && model.IsDeleted(err) && strings.Contains(err.Error(), `realm "hq"`)
}

func (s *server) selectWholeOrigins() (filter api.Filter) {
	for index := 1; s.deletesMirror() && index < len(s.realms); index++ {
		filter.Origins = append(filter.Origins, s.realms[index].name)
	}
	return filter
}

func (s *server) callUplink(request []byte) ([]byte, error) {
	if s.realm.isApplying {
		s.Failf("determinism: node %s reads a deleted event while it applies an entry", s.node.Name)
	}
	if machine.IsPermitRequest(request) {
		return s.servePermitRequest(request)
	}
	if s.realm.isCutOff {
		return nil, errConnectionClosed
	}
	return s.realm.archive.View().ServeUplinkRequest(request, func(string) error { return nil })
}

// setUntil sets flag until the result is called.
func setUntil(flag *bool) (restore func()) {
	previous := *flag
	*flag = true
	return func() { *flag = previous }
}

// findAttempt returns a new attempt for each commit of a checkpoint's append, because two nodes may propose equal ones.
func (h *history) findAttempt(command []byte) *attempt {
	if appends := h.findRealm(h.realm).checkpointAppends[string(command)]; appends != nil {
		return &attempt{appends: appends}
	}
	return h.attempts[string(command)]
}

// isOvertaken reports whether part starts a numbered run or want so late that one with a higher number has been deleted.
func (h *history) isOvertaken(part api.StreamAppend) bool {
	anchor, series, number := model.SplitSerial(part.Stream)
	return series != "" && len(h.streams[anchor]) == 0 && slices.ContainsFunc(h.events[:h.floor], func(deleted api.Event) bool {
		_, deletedSeries, deletedNumber := model.SplitSerial(deleted.Stream)
		return deleted.Seal && deletedSeries == series && deletedNumber > number
	})
}

func (h *history) isLogOfDeletedRun(part api.StreamAppend) bool {
	kind, id := model.SplitStream(part.Stream)
	run := h.streams[model.KindRun.Stream(h.realm, id)]
	return kind == model.KindLog && len(run) > 0 && run[len(run)-1] <= h.floor && h.eventAt(run[len(run)-1]).Seal
}

// mayExpire reports whether a committed attempt wrote nothing, and has a deleted ID or a sealed stream with deleted events.
func (h *history) mayExpire(checked *attempt) bool {
	isDeleted := func(position api.Position) bool { return 0 < position && position <= h.floor }
	return (checked.expected.code != "" || checked.expected.results[0].Duplicate) && slices.ContainsFunc(checked.appends, func(part api.StreamAppend) bool {
		positions := h.streams[part.Stream]
		return len(positions) > 0 && isDeleted(positions[0]) && h.eventAt(positions[len(positions)-1]).Seal ||
			slices.ContainsFunc(part.Events, func(sent api.NewEvent) bool { return isDeleted(h.positionsByID[[2]string{part.Stream, sent.ID}]) })
	})
}

func (s *server) startRetention() {
	if s.realm.archive == nil {
		return
	}
	s.repeat(time.Second+s.DrawDuration(3*time.Second), func() { _ = s.DropDeletedFiles() })
	isWriting := false
	s.repeat(time.Second, func() {
		if !isWriting && s.node.Status().State == api.StateLeader && s.node.Status().Confirmed {
			if limit, err := s.archiveOwnLog(); err == nil {
				if s.realm.needsPermits {
					limit = s.planPermittedFloor()
				}
				s.raiseFloor(limit, setUntil(&isWriting))
			}
		}
	})
}

func (s *server) archiveOwnLog() (api.Position, error) {
	mirror, origin, err := s.realm.archive.ReconcileMirror(s.realm.name)
	require.NoError(s.t, err)
	if err := machinetest.CopyLog(s.OwnLog().EventLog(), mirror, s.View().Position()); err != nil {
		return 0, err
	}
	end, err := mirror.MarkAt(mirror.End())
	s.realm.archive.Commit(machine.EncodeWatermarks([]machine.Watermark{{Origin: s.realm.name, Previous: origin.Watermark, Mark: end}}))
	return end.Position, err
}

// raiseFloor runs a FloorWriter as a coroutine, which is suspended while a command commits.
func (s *server) raiseFloor(limit api.Position, done func()) {
	limits := map[string]api.Position{s.realm.name: limit}
	if s.deletesMirror() {
		mirrored, _ := s.Origin(s.realms[0].name)
		limits[mirrored.LogName()] = mirrored.Watermark.Position
	}
	var answer machinetest.Outcome
	nextCommand, stop := iter.Pull(func(yield func([]byte) bool) {
		_ = machinetest.NewFloorWriter(s.Machine, func(command []byte) ([]api.AppendResult, error) {
			if !yield(command) {
				return nil, errors.New("the run has ended")
			}
			return answer.Results, answer.Err
		}).RaiseFloors(machine.FloorPlan{Limits: limits})
	})
	s.t.Cleanup(stop)
	var resume api.AppendCallback
	resume = func(results []api.AppendResult, err error) {
		answer = machinetest.Outcome{Results: results, Err: err}
		command, isRunning := nextCommand()
		if !isRunning {
			done()
			return
		}
		if command[0] == machine.EncodeAppend(nil)[0] {
			s.realm.checkpointAppends[string(command)], _ = event.DecodeAppends(command[1:], nil)
		} else {
			s.counts["raised_floors"]++
			s.realm.floors[string(command)] = event.ReadMark(bincodec.NewReader(bincodec.NewReader(command[1:]).Bytes())).Position
		}
		s.proposeCommand(command, resume)
	}
	resume(nil, nil)
}

// skipDeletedEvents continues the fold from the state in the checkpoint, if that is ahead. The scheduler then starts anew.
func (p *planner) skipDeletedEvents() error {
	if p.cursor >= api.Cursor(p.View().Floor().Position) {
		return nil
	}
	floor, encoded, err := p.ReadBuildState()
	if err != nil {
		return err
	}
	kept, err := model.DecodeCheckpoint(encoded)
	require.NoError(p.t, err)
	p.state, p.cursor, p.active = kept.State, api.Cursor(max(floor, kept.State.Position)), nil
	return errors.New("the state was replaced")
}
