package builds

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/backup/backuptest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/simulation"
)

// longCutDuration exceeds the time after which a realm counts another one as cut off.
const longCutDuration = 32 * time.Second

// startFaults starts the faults of the active features.
func (f *fleet) startFaults() (stops []func()) {
	f.hasFaults = true
	start := func(required feature, meanInterval time.Duration, inject func()) {
		if f.isActive(required) {
			stops = append(stops, f.repeat(meanInterval, inject))
		}
	}
	start(featureFailovers, 2*time.Second, func() { f.drawRealm().failOver() })
	start(featureRestores, 4*time.Second, func() { f.drawRealm().scheduleRestore() })
	start(featureClockErrors, 2*time.Second, f.drawRealm().toggleClockError)
	if len(f.links) > 0 {
		start(featureCuts, 2*time.Second, f.toggleLink)
		start(featureRetention, 3*time.Second, func() { f.drawLink().site().deleteEvents() })
		start(featureRetirement, 2*time.Second, f.toggleRetirement)
	}
	return stops
}

func (f *fleet) toggleLink() {
	toggled := f.drawLink()
	f.hasHadCut = true
	toggled.setState(!toggled.isUp)
	if !toggled.isUp && f.DrawBool(0.4) {
		toggled.ageContacts()
	}
}

// ageContacts makes a cut look like a long one, whose every poll the simulation would otherwise have to run.
func (l *link) ageContacts() {
	for _, m := range []*mirror{l.toSite, l.toHeadquarters} {
		if m.lastContact != nil {
			m.lastContact, m.cutOffAt = new(m.lastContact.Add(-longCutDuration)), m.local.Now()
		}
	}
	l.site().logf("the last contact of %s is %v older", l.site().name, longCutDuration)
}

func (f *fleet) toggleRetirement() {
	toggled := f.drawLink()
	isRetired := !f.realms[0].view().IsRetired(toggled.site().name)
	if isRetired && f.DrawBool(0.7) {
		f.hasHadCut = true
		toggled.setState(false)
	}
	f.setRetirement(toggled.site(), isRetired)
}

func (f *fleet) setRetirement(site *realm, isRetired bool) {
	hq, kind := f.realms[0], factUnretired
	if isRetired {
		kind = factRetired
	}
	require.NoError(f.t, hq.commitCommand(machine.EncodeRetirement(site.name, isRetired), nil).err)
	hq.recordFact(fact{kind: kind, site: site.name})
	f.retiredSites = append(f.retiredSites, site.name)
	f.logf("%s is retired: %t", site.name, isRetired)
}

func (f *fleet) hasEverBeenRetired(site string) bool { return slices.Contains(f.retiredSites, site) }

func (f *fleet) hasHadRestore() bool { return len(f.replacedHistories) > 0 }

// hasRestoredSince reports whether a realm has been restored after the fact with serial.
func (f *fleet) hasRestoredSince(name string, serial int) bool {
	return f.findRealm(name).restoreSerial > serial
}

// mayRefuseRequests reports whether a want can have failed because a realm was retired, or lacked a job or an export.
func (f *fleet) mayRefuseRequests() bool {
	return len(f.retiredSites) > 0 || f.hasHadRestore() || f.isActive(featureHiddenLineage) && f.isActive(featureJobChanges)
}

// endBlock appends events after which the log of r has a block boundary.
func (r *realm) endBlock() {
	const blockBytes = 256 << 10
	filler := api.NewEvent{ID: r.generateID("filler-"), Type: "Filler", Data: make([]byte, blockBytes), Binary: true}
	for _, events := range [][]api.NewEvent{{filler}, {{ID: r.generateID("filler-"), Type: "Filler", Data: []byte("{}")}}} {
		require.NoError(r.t, r.commitAppends(api.StreamAppend{Stream: r.name + "/filler", ExpectedVersion: api.AnyVersion, Events: events}))
	}
}

// deleteEvents ends a block of a site's log and of its mirror. The site then deletes what both realms have of them.
func (r *realm) deleteEvents() {
	r.endBlock()
	r.realms[0].endBlock()
	r.after(r.DrawDuration(time.Second), func() {
		copied, stateMachine := r.mirrors[0].link.toHeadquarters, r.store.machine
		if copied.history != r.history {
			return
		}
		writer := machinetest.NewFloorWriter(stateMachine, func(command []byte) ([]api.AppendResult, error) {
			answer := r.commitCommand(command, nil)
			r.runOrchestrators()
			return answer.results, answer.err
		})
		writer.MemoryBytes = 1 << 20
		limits := map[string]api.Position{r.name: copied.readPosition()}
		// No job could read the deleted source events of a filtered copy.
		if mirrored := r.mirrors[0]; !mirrored.isFiltered || !r.isActive(featureRemoteSources) {
			limits[mirrored.readState().LogName()] = mirrored.readPosition()
		}
		require.NoError(r.t, writer.RaiseFloors(machine.FloorPlan{Limits: limits}))
		manifest, sync, err := stateMachine.Checkpoint()
		require.NoError(r.t, err)
		require.NoError(r.t, sync())
		stateMachine.CheckpointRecorded(manifest)
		require.NoError(r.t, stateMachine.DropDeletedFiles())
		r.logf("%s: has deleted its log up to %d", r.name, r.view().Floor().Position)
		if r.view().Floor().Position > 0 {
			r.counts["raised_floors"]++
		}
		if r.mirrors[0].readState().Deleted.Floor.Position > 0 {
			r.counts["raised_mirror_floors"]++
		}
		r.checkRetainedOutputs()
	})
}

// backup is a backup file, and what the observer knew about its logs.
type backup struct {
	file            []byte
	end             api.Position
	facts           []fact
	mirrorHistories []*history
	wants           map[string]*want
}

// scheduleRestore takes a backup now, and soon loses the realm.
func (r *realm) scheduleRestore() {
	request := api.BackupRequest{Realm: simulation.DrawItem(r.Scheduler, "", "", r.name)}
	// A deleted prefix would be lost with the copy at headquarters.
	if r.isActive(featureRetention) && (r.isHeadquarters() || request.Realm != "") {
		return
	}
	file, err := backuptest.TakeBackup(r.view(), request)
	if err != nil {
		r.logf("%s: backup: %v", r.name, err)
		return
	}
	taken := backup{file: file, end: r.view().Position(), facts: slices.Clone(r.history.facts), wants: maps.Clone(r.wants)}
	for _, m := range r.mirrors {
		taken.mirrorHistories = append(taken.mirrorHistories, m.history)
	}
	backedUp := r.history
	r.after(r.DrawDuration(3*time.Second), func() {
		if r.hasFaults && r.history == backedUp && r.view().Floor().Position < taken.end {
			r.restoreBackup(taken)
		}
	})
}

func (r *realm) restoreBackup(taken backup) {
	r.logf("%s: is restored to position %d", r.name, taken.end)
	r.counts["restores"]++
	r.hasHadCut = true
	replaced := r.takeGlobalSnapshot()
	r.replacedHistories = append(r.replacedHistories, replaced)
	r.stopAllNodes()
	r.runOrchestrators()
	_ = r.store.machine.Close()
	r.openStore()
	manifest, err := backuptest.StageBackup(r.store.machine, taken.file, r.realmID, "")
	require.NoError(r.t, err)
	require.NoError(r.t, r.store.machine.Install(r.ctx, manifest))

	r.history = &history{facts: taken.facts}
	r.recordFact(fact{kind: factRestored, replaced: replaced})
	r.restoreSerial = r.factCount
	r.wants, r.endedWants, r.readable, r.openWantCount = taken.wants, nil, nil, 0
	for _, kept := range r.wants {
		if kept.endPosition == 0 || kept.endPosition > taken.end {
			kept.endPosition = 0
			r.openWantCount++
		}
	}
	for index, m := range r.mirrors {
		r.store.machine.DeclareOrigin(m.origin.name)
		m.history, m.lastContact, m.reportedEnd = taken.mirrorHistories[index], nil, 0
		m.advances = []mirrorAdvance{{position: m.readPosition()}}
		m.updateFilteredFlag()
		m.link.reconnect()
		if r.isHeadquarters() && r.takeSnapshot().isRetired(m.origin.name) != r.view().IsRetired(m.origin.name) {
			r.setRetirement(m.origin, r.view().IsRetired(m.origin.name))
		}
	}
	for _, kept := range r.wants {
		kept.known = kept.known.omitLostFacts(r.takeSnapshot())
	}
	r.abandonRestoredRuns()
	r.startNode()
}

// stopFaults repairs the clocks and links, and undoes the retirements.
func (f *fleet) stopFaults() {
	f.hasFaults = false
	f.logf("the faults have stopped")
	for _, r := range f.realms {
		if r.clock.errorOffset != 0 {
			r.toggleClockError()
		}
	}
	for _, repaired := range f.links {
		if !repaired.isUp {
			repaired.setState(true)
		}
		if f.realms[0].view().IsRetired(repaired.site().name) {
			f.setRetirement(repaired.site(), false)
		}
	}
}
