// Package buildtest has the store, the log checker and the jobs that tests of builds share.
package buildtest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Store is an api.Store on the production state machine, in memory and without
// consensus. It starts no goroutine, so it works with testing/synctest.
type Store struct {
	Realm string
	// Now gives the commit times.
	Now func() time.Time

	machine     atomic.Pointer[machine.Machine]
	changed     notify.Broadcaster
	interceptor atomic.Pointer[Interceptor]
	mutex       sync.Mutex
	index       core.RaftIndex
	status      api.Status
	// realmID identifies the history, and appends has its commands for Restore.
	realmID        string
	bootstrappedAt time.Time
	appends        []core.Entry
}

// Interceptor replaces Append. It may call commit at any time, or never.
type Interceptor func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error)

// NewStore returns the store of a new realm.
func NewStore(t testing.TB, realm string, now func() time.Time) *Store {
	s := &Store{Realm: realm, Now: now, realmID: realm}
	s.Restore(t, nil)
	return s
}

// Backup is the appends of a realm's own log.
type Backup []core.Entry

// CreateBackup returns the appends so far.
func (s *Store) CreateBackup() Backup {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.appends)
}

// Restore starts another history, which has the events of backup. It removes all mirrors. Nothing may use the store meanwhile.
func (s *Store) Restore(t testing.TB, backup Backup) {
	s.realmID += "+"
	s.appends, s.bootstrappedAt = slices.Clone(backup), cmp.Or(s.bootstrappedAt, s.Now())
	s.RemoveMirrors(t)
}

// Clone returns a store with the own log of s so far, in the same history.
func (s *Store) Clone(t testing.TB) *Store {
	clone := &Store{Realm: s.Realm, Now: s.Now, realmID: s.realmID, bootstrappedAt: s.bootstrappedAt, appends: s.CreateBackup()}
	clone.RemoveMirrors(t)
	return clone
}

// RemoveMirrors lets AddMirror stand in for the resolution of a fork. Nothing may use the store meanwhile.
func (s *Store) RemoveMirrors(t testing.TB) {
	stateMachine, err := machine.Open(machine.Config{FS: vfs.NewMemory(), Directory: "/store", Realm: s.Realm, RetentionPolicy: model.RetentionPolicy{}})
	require.NoError(t, err)
	require.NoError(t, stateMachine.Restore(nil))
	s.index, s.status = 0, api.Status{Realm: s.Realm, FormatVersion: int(format.Newest)}
	for _, entry := range append([]core.Entry{{Time: s.bootstrappedAt, Format: format.Newest}}, s.appends...) {
		s.index++
		entry.Index, entry.RealmID = s.index, s.realmID
		require.NoError(t, stateMachine.Apply([]core.Entry{entry}))
	}
	s.machine.Store(stateMachine)
}

// View returns the current view of the state machine.
func (s *Store) View() *machine.View { return s.machine.Load().View() }

// RemoteView is a view of a node that reads every mirror from a peer.
type RemoteView struct{ *machine.View }

// DescribeMirrors reports no mirror as local.
func (v RemoteView) DescribeMirrors() map[string]event.MirrorProgress {
	mirrors := v.View.DescribeMirrors()
	for realm, mirror := range mirrors {
		mirror.IsLocal = false
		mirrors[realm] = mirror
	}
	return mirrors
}

// Intercept sets the interceptor of later appends; nil removes it.
func (s *Store) Intercept(interceptor Interceptor) { s.interceptor.Store(&interceptor) }

// RefuseAppends is the Interceptor of a realm without a majority.
func RefuseAppends([]api.StreamAppend, func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
	return nil, api.Errorf(api.CodeUnavailable, "injected outage")
}

// HasEventType reports whether the first event for one of the streams of appends has eventType.
func HasEventType(appends []api.StreamAppend, eventType string) bool {
	return slices.ContainsFunc(appends, func(part api.StreamAppend) bool { return len(part.Events) > 0 && part.Events[0].Type == eventType })
}

func (s *Store) applyCommand(command []byte, isAppend bool) (results []api.AppendResult, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.changed.Broadcast()
	s.index++
	proposal := machine.NewProposal(command, func(applied []api.AppendResult, refusal error) { results, err = applied, refusal })
	entry := core.Entry{Index: s.index, Time: s.Now(), RealmID: s.realmID, Commands: [][]byte{command}, Proposals: []core.Proposal{proposal}}
	if applyErr := s.machine.Load().Apply([]core.Entry{entry}); applyErr != nil {
		panic(applyErr)
	}
	if isAppend {
		s.appends = append(s.appends, core.Entry{Time: entry.Time, Commands: entry.Commands})
	}
	return results, err
}

// Append implements api.Store.
func (s *Store) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if err := machine.ValidateAppend(s.Realm, appends); err != nil {
		return nil, err
	}
	commit := func() ([]api.AppendResult, error) { return s.applyCommand(machine.EncodeAppend(appends), true) }
	if interceptor := s.interceptor.Load(); interceptor != nil && *interceptor != nil {
		return (*interceptor)(appends, commit)
	}
	return commit()
}

// ReadStream implements api.Store.
func (s *Store) ReadStream(ctx context.Context, request api.ReadStreamRequest) (page api.StreamPage, err error) {
	if s.changed.WaitUntil(ctx, func() bool {
		page, err = s.machine.Load().View().ReadStream(request)
		return err != nil || !request.Wait || len(page.Events) > 0 || page.Sealed
	}) != nil {
		err = api.AsError(ctx.Err(), api.CodeUnavailable)
	}
	return page, err
}

// ReadEvents implements api.Store.
func (s *Store) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (page api.EventPage, err error) {
	if s.changed.WaitUntil(ctx, func() bool {
		page, err = s.machine.Load().View().ReadEvents(request)
		return err != nil || !request.Wait || page.Cursor > request.After
	}) != nil {
		err = api.AsError(ctx.Err(), api.CodeUnavailable)
	}
	return page, err
}

// ListStreams implements api.Store.
func (s *Store) ListStreams(_ context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	return s.machine.Load().View().ListStreams(request)
}

// Status implements api.Store.
func (s *Store) Status(context.Context) (api.Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.Position = s.machine.Load().View().Position()
	status := s.status
	status.Mirrors = slices.Clone(status.Mirrors)
	for index := range status.Mirrors {
		mirror := &status.Mirrors[index]
		mirror.Position = s.machine.Load().ReadablePosition(mirror.Realm)
		mirror.SourcePosition = max(mirror.SourcePosition, mirror.Position)
	}
	return status, nil
}

// AddMirror declares that the realm mirrors origin.
func (s *Store) AddMirror(origin string, hasDirectLink bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.Load().DeclareOrigin(origin)
	s.status.Mirrors = append(s.status.Mirrors, api.MirrorStatus{Realm: origin})
	if hasDirectLink {
		s.status.Links = append(s.status.Links, api.LinkStatus{Realm: origin})
	}
}

// UpdateMirror makes all events of origin readable here. Calls for one origin must not overlap.
func (s *Store) UpdateMirror(t testing.TB, origin *Store) {
	mirror, state, err := s.machine.Load().ReconcileMirror(origin.Realm)
	require.NoError(t, err)
	for page, err := range api.ReplayPages(context.Background(), origin, api.ReadEventsRequest{Realm: origin.Realm, After: api.Cursor(mirror.End())}) {
		require.NoError(t, err)
		require.NoError(t, mirror.Append(page.Events))
	}
	mark, err := mirror.MarkAt(mirror.End())
	require.NoError(t, err)
	if mark != state.Watermark {
		command, err := s.View().PlanWatermarks([]machine.Watermark{{Origin: origin.Realm, Previous: state.Watermark, Mark: mark}})
		require.NoError(t, err)
		_, err = s.applyCommand(command, false)
		require.NoError(t, err)
	}
}

// RecordContact makes the status show that origin has just reported the end of its log.
func (s *Store) RecordContact(origin *Store) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.Mirrors = slices.Clone(s.status.Mirrors)
	for index, mirror := range s.status.Mirrors {
		if mirror.Realm == origin.Realm {
			s.status.Mirrors[index] = api.MirrorStatus{
				Realm: origin.Realm, Position: s.machine.Load().ReadablePosition(origin.Realm), SourcePosition: origin.machine.Load().View().Position(), LastContact: new(s.Now()),
			}
		}
	}
}

// SetLinkFormat makes the status show the link to origin as connected with version.
func (s *Store) SetLinkFormat(origin string, version format.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.Links = slices.Clone(s.status.Links)
	index := slices.IndexFunc(s.status.Links, func(link api.LinkStatus) bool { return link.Realm == origin })
	s.status.Links[index].Connected, s.status.Links[index].FormatVersion = true, int(version)
}
