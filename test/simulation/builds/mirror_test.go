package builds

import (
	"errors"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// link connects a site with headquarters.
type link struct {
	isUp bool
	// toSite is the site's mirror of headquarters, and toHeadquarters the reverse.
	toSite, toHeadquarters *mirror
}

// mirror is the copy that the realm local has of the log of origin.
type mirror struct {
	local, origin *realm
	link          *link
	// history is that of origin, or an earlier one until the mirror has followed a restore.
	history *history
	// exchange continues the open transfer until it is idle. It is nil if there is none.
	exchange func() error
	// reportedEnd is the end of the log of origin at lastContact.
	reportedEnd api.Position
	lastContact *time.Time
	// cutOffAt is when a cut was made a long one. It is 0 while the realms are in contact.
	cutOffAt   time.Duration
	isFiltered bool
	advances   []mirrorAdvance
}

type mirrorAdvance struct {
	time     time.Duration
	position api.Position
}

func (f *fleet) addLink(site *realm) {
	hq, added := f.realms[0], &link{isUp: true}
	added.toSite, added.toHeadquarters = site.addMirror(hq, added), hq.addMirror(site, added)
	f.links = append(f.links, added)
}

func (r *realm) addMirror(origin *realm, carrier *link) *mirror {
	m := &mirror{local: r, origin: origin, link: carrier, history: origin.history}
	r.store.machine.DeclareOrigin(origin.name)
	r.mirrors = append(r.mirrors, m)
	return m
}

func (l *link) site() *realm { return l.toSite.local }

func (l *link) setState(isUp bool) {
	if l.isUp != isUp {
		l.site().logf("the link of %s is up: %t", l.site().name, isUp)
	}
	l.isUp = isUp
	l.reconnect()
}

func (l *link) reconnect() {
	l.toSite.exchange = nil
	l.toHeadquarters.exchange = nil
}

func (m *mirror) readPosition() api.Position {
	return m.local.store.machine.ReadablePosition(m.origin.name)
}

func (m *mirror) readState() machine.Origin {
	state, _ := m.local.view().Origin(m.origin.name)
	return state
}

func (m *mirror) isCurrent() bool {
	return m.history == m.origin.history && m.readPosition() == m.origin.view().Position()
}

func (m *mirror) describe() api.MirrorStatus {
	position := m.readPosition()
	return api.MirrorStatus{
		Realm: m.origin.name, Position: position, SourcePosition: max(position, m.reportedEnd), LastContact: m.lastContact,
		Filtered: m.isFiltered, Fork: m.readState().Fork, Retired: m.local.view().IsRetired(m.origin.name),
	}
}

func (m *mirror) describeLink() api.LinkStatus {
	status := api.LinkStatus{Realm: m.origin.name, Connected: m.link.isUp, LastContact: m.lastContact}
	if status.Connected {
		status.FormatVersion = int(format.Newest)
	}
	return status
}

// advance receives the log of origin, and commits a watermark for all of it or, as during a catch-up, for a part.
func (m *mirror) advance() {
	r := m.local
	if !m.link.isUp {
		return
	}
	m.reportedEnd, m.lastContact = m.origin.view().Position(), new(r.clock.read())
	m.cutOffAt = 0
	r.fetchOutputs()
	if m.isCurrent() {
		return
	}
	if m.readState().Fork != "" {
		if r.DrawBool(0.3) {
			m.resolveFork()
		}
		return
	}
	if m.exchange == nil {
		m.openTransfer()
	}
	if err := m.exchange(); err != nil {
		m.handleFailure(err)
		return
	}
	m.commitWatermark()
}

func (m *mirror) openTransfer() {
	r, origin := m.local, m.origin
	log, state, err := r.store.machine.ReconcileMirror(origin.name)
	require.NoError(r.t, err)
	options := transfer.FetchOptions{VerifyChain: true}
	attempt := replica.Attempt{Source: plan.Source{Link: plan.LinkID{Realm: origin.name}}, Log: log, Origin: state}
	require.NoError(r.t, r.exporter.Subscribe(&options, attempt))
	receiver, err := transfer.NewReceiver(origin.name, log, options)
	require.NoError(r.t, err)
	sender := transfer.NewSender(func(string) (transfer.Source, error) {
		source := transfer.Source{Log: origin.store.machine.OwnLog().EventLog()}
		err := origin.exporter.RestrictSource(&source, nil, r.name, func(request api.StreamAppend) { _ = origin.commitAppends(request) })
		return source, err
	}, 0)
	m.exchange = func() error {
		for now := r.WallTime(); ; {
			sender.Receive(receiver.Poll(now))
			output, _ := sender.Poll(now) // The receiver reports a failure.
			if _, err := receiver.Receive(now, output.Data); err != nil || len(output.Data) == 0 {
				return err
			}
		}
	}
}

func (m *mirror) handleFailure(failure error) {
	r := m.local
	r.logf("%s: the transfer from %s has failed: %v", r.name, m.origin.name, failure)
	m.exchange = nil
	if _, isFork := errors.AsType[*transfer.ForkError](failure); !isFork {
		return
	}
	log, state, err := r.store.machine.ReconcileMirror(m.origin.name)
	require.NoError(r.t, err)
	if log.End() > state.Watermark.Position {
		require.NoError(r.t, r.store.machine.DiscardUnverified(m.origin.name))
		return
	}
	lineage, err := m.origin.view().Lineage(m.origin.name)
	require.NoError(r.t, err)
	r.commitCommand(machine.EncodeFork(m.origin.name, state.Generation, "restored", lineage), nil)
}

func (m *mirror) resolveFork() {
	r := m.local
	command, resolution, err := r.view().PlanForkResolution(m.origin.name, "")
	require.NoError(r.t, err)
	require.NoError(r.t, r.commitCommand(command, nil).err)
	_, _, err = r.store.machine.ReconcileMirror(m.origin.name)
	require.NoError(r.t, err)
	r.logf("%s: the fork of %s is resolved at position %d", r.name, m.origin.name, resolution.SharedPosition)
	r.counts["resolved_forks"]++
	r.readable = nil
	clear(r.records)
	m.publishPosition()
}

func (m *mirror) commitWatermark() {
	r, state := m.local, m.readState()
	log, err := r.store.machine.MirrorLog(m.origin.name)
	require.NoError(r.t, err)
	end := log.End()
	if r.hasFaults && end > state.Watermark.Position && r.DrawBool(r.partialDeliveryProbability) {
		end -= api.Position(r.Random.IntN(int(end - state.Watermark.Position)))
	}
	mark, err := log.BoundaryAt(end)
	require.NoError(r.t, err)
	if mark.Position <= state.Watermark.Position {
		return
	}
	command, err := r.view().PlanWatermarks([]machine.Watermark{
		{Origin: m.origin.name, Generation: state.Generation, Previous: state.Watermark, Mark: mark},
	})
	require.NoError(r.t, err)
	r.commitCommand(command, nil)
	m.publishPosition()
}

func (m *mirror) publishPosition() {
	r := m.local
	m.history = m.origin.history
	for index := range m.advances {
		m.advances[index].position = min(m.advances[index].position, m.readPosition())
	}
	m.advances = append(m.advances, mirrorAdvance{r.Now(), m.readPosition()})
	m.updateFilteredFlag()
	r.logf("%s: has %s up to %d", r.name, m.origin.name, m.readPosition())
	r.pendingWakeups = append(r.pendingWakeups, &r.store.mirrorChanged)
}

func (m *mirror) updateFilteredFlag() {
	m.isFiltered = false
	if copied, _ := m.local.view().OpenSnapshot(m.origin.name); copied.Log != nil && m.origin.isHeadquarters() {
		m.isFiltered, _ = copied.IsFiltered(copied.End)
	}
}
