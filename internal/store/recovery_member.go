package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	consensusdisk "github.com/kolvana/realmlog/internal/consensus/disk"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/discarded"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/recoverypb"
	"github.com/kolvana/realmlog/internal/transport"
)

// A recovery replaces the Raft group of a realm, and leaves its logs in place. Each running member stores
// a report with its salvage and restarts without its Raft state. The one with the latest state then restores the realm.
//
// Invariant: until a node has caught up with the new group, recoveryDirectory has its report and its earlier WAL.
// A node that has left joins no group but by a bootstrap, so the reports never change, and each step can be repeated.

const recoveryChannel transport.Channel = "store.recovery"

const (
	recoveryDirectory = "recovery"
	reportFile        = "report"
	reportVersion     = 1
	memberDialTimeout = 5 * time.Second
	// maxRecoveryBytes bounds a message, whose salvage has the uncommitted events.
	maxRecoveryBytes = 1 << 30
)

// ErrRecovering ends a store whose next Open leaves its Raft group.
var ErrRecovering = errors.New("this node leaves its Raft group for a recovery")

// recoveryState is one node's part in a recovery.
type recoveryState struct {
	// mutex guards stored, and the files in recoveryDirectory.
	mutex sync.Mutex
	// stored is the content of reportFile, or nil.
	stored *recoverypb.Report
	// isEnding is true once stored awaits the next Open.
	isEnding     bool
	endRequested chan struct{}
	search       CopySearchFunc
	// hasEndedStaging belongs to endStaging.
	hasEndedStaging bool
}

// SetCopySearch sets the function with which a recovery reaches other realms. Call it before Run.
func (s *Store) SetCopySearch(search CopySearchFunc) {
	// A repair of the own log searches too, and searches must not overlap.
	var mutex sync.Mutex
	s.recovery.search = func(ctx context.Context, request CopySearch) ([]api.LogCopy, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return search(ctx, request)
	}
}

func (s *Store) buildRecoveryPath(names ...string) string {
	return filepath.Join(s.config.Directory, recoveryDirectory, filepath.Join(names...))
}

// openRecovery precedes the opening of the logs and the WAL. It completes leaveRaftGroup.
func (s *Store) openRecovery() error {
	disk, kept := s.config.FS, s.buildRecoveryPath(raftDirectory)
	s.recovery.endRequested = make(chan struct{}, 1)
	data, err := vfs.ReadFile(disk, s.buildRecoveryPath(reportFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		data, err = bincodec.DecodeEnvelope(data, reportVersion)
	}
	stored := new(recoverypb.Report)
	if err := cmp.Or(err, proto.Unmarshal(data, stored)); err != nil {
		return fmt.Errorf("read %s: %w", s.buildRecoveryPath(reportFile), err)
	}
	s.recovery.stored, s.config.Members = stored, decodeMembers(stored.GetMembership().GetNext())
	s.config.Consensus.AwaitsBootstrap = true
	if _, err := disk.Stamp(kept); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := machine.ResetRoleIndex(disk, s.buildPath()); err != nil {
		return err
	}
	// The directory is absent if the store has ended with ErrAbandoned since it stored the report.
	current := filepath.Join(s.config.Directory, raftDirectory)
	if err := cmp.Or(disk.MkdirAll(current), disk.Rename(current, kept)); err != nil {
		return err
	}
	return errors.Join(disk.SyncDir(s.buildRecoveryPath()), disk.SyncDir(s.config.Directory))
}

// runRecovery ends the store after leaveRaftGroup. Once the node has caught up with a new group, it deletes what it has kept.
func (s *Store) runRecovery(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := s.consensus.Changed()
		if err := s.deleteKeptState(s.consensus.Status()); err != nil {
			slog.Warn("cannot delete the files of a completed recovery", "error", err)
		}
		select {
		case <-s.recovery.endRequested:
			_ = notify.Sleep(ctx, commitBroadcastDelay) // The answer to the request is being sent.
			return ErrRecovering
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Store) deleteKeptState(status consensus.Status) error {
	s.recovery.mutex.Lock()
	defer s.recovery.mutex.Unlock()
	if s.recovery.stored == nil || s.recovery.isEnding || !status.Confirmed {
		return nil
	}
	if err := s.keepDamagedWALAppends(); err != nil {
		return err
	}
	return s.removeRecoveryFiles()
}

// keepDamagedWALAppends makes a discarded set of the appends in a damaged WAL that may follow the recovered log.
// No state can evaluate them, because an entry before them is unreadable, but they may have been acknowledged.
func (s *Store) keepDamagedWALAppends() error {
	payloads, err := consensusdisk.SalvageEntries(s.config.FS, s.buildRecoveryPath(raftDirectory))
	if err != nil || len(payloads) == 0 {
		return err
	}
	recovered, err := s.machine.View().DescribeLatestHistory()
	if err != nil {
		return err
	}
	var commands [][]byte
	for _, payload := range payloads {
		if !payload.Time.Before(recovered.ParentTime) {
			commands = append(commands, payload.Commands...)
		}
	}
	missing := discarded.FilterMissing(decodeAppendCommands(commands), s.OwnLog())
	if count, err := discarded.CountAppends(missing); count == 0 {
		return err
	}
	return s.discarded.WriteSet(discarded.NewSet(discarded.KindCommitted), missing)
}

// removeRecoveryFiles deletes the report first, because without the kept WAL it would make the node leave again.
func (s *Store) removeRecoveryFiles() error {
	disk := s.config.FS
	if err := cmp.Or(disk.MkdirAll(s.buildRecoveryPath()), disk.Remove(s.buildRecoveryPath(reportFile)), disk.SyncDir(s.buildRecoveryPath())); err != nil {
		return err
	}
	s.recovery.stored = nil
	return cmp.Or(disk.Remove(s.buildRecoveryPath()), disk.SyncDir(s.config.Directory))
}

// buildReport requires the mutex of s.recovery.
func (s *Store) buildReport(ctx context.Context) (*recoverypb.Report, error) {
	status := s.consensus.Status()
	switch {
	case s.recovery.isEnding:
		return nil, api.Errorf(api.CodeUnavailable, "node %s is restarting for a recovery", s.config.Node)
	case s.recovery.stored != nil && !status.Bootstrapped && !status.IsBootstrapping:
		return s.recovery.stored, nil
	}
	report := &recoverypb.Report{Membership: new(recoverypb.Membership)}
	if s.recovery.stored != nil {
		report.State = recoverypb.Report_STATE_STARTING
	} else if status.Bootstrapped && !status.Damaged && !status.AwaitsAdoption {
		report.State = recoverypb.Report_STATE_INTACT
	}
	if status.Bootstrapped {
		report.Membership.Previous = encodeMembers(status.Members)
	}
	if !s.isStaged() {
		end, err := s.OwnLog().BoundaryAt(s.OwnLog().End())
		if err != nil {
			return nil, err
		}
		report.StoredPosition = uint64(end.Position)
	}
	header := backup.Header{IsFull: true}
	err := s.planSalvage(ctx, api.BackupRequest{}, &header, func(view *machine.View, _ bool) (err error) {
		if view.Position() == 0 {
			// Without its Raft state the node has no salvage, and peers fetch its log up to StoredPosition.
			return nil
		}
		if header.Manifest, err = view.Manifest(); err == nil {
			header.Lineage, err = view.Lineage(s.config.Realm)
		}
		return err
	})
	if err != nil || header.Manifest.OwnMark.Position == 0 {
		return report, err
	}
	var salvage bytes.Buffer
	err = backup.WriteHeader(&salvage, header)
	report.Salvage = salvage.Bytes()
	return report, err
}

// leaveRaftGroup requires the mutex of s.recovery.
func (s *Store) leaveRaftGroup(report *recoverypb.Report, membership *recoverypb.Membership) error {
	disk, stored := s.config.FS, proto.CloneOf(report)
	stored.State, stored.Membership = recoverypb.Report_STATE_LEFT, membership
	data, err := proto.Marshal(stored)
	if err == nil && report.GetState() != recoverypb.Report_STATE_LEFT {
		err = cmp.Or(s.machine.SyncLocalLogs(), s.removeRecoveryFiles(), disk.MkdirAll(s.buildRecoveryPath()))
	}
	if err == nil {
		err = vfs.WriteFileAtomic(disk, s.buildRecoveryPath(reportFile), bincodec.EncodeEnvelope(reportVersion, data))
	}
	if err != nil {
		return err
	}
	slog.Warn("leaving the Raft group for a recovery", "kept_in", s.buildRecoveryPath())
	s.recovery.stored, s.recovery.isEnding = stored, true
	notify.Signal(s.recovery.endRequested)
	return nil
}

func (s *Store) answerRecovery(ctx context.Context, request *recoverypb.Request) (*recoverypb.Response, error) {
	if restore, isRestore := request.GetStep().(*recoverypb.Request_Restore); isRestore {
		var options pb.RecoverRequest
		if err := proto.Unmarshal(restore.Restore, &options); err != nil {
			return nil, err
		}
		recovery, err := s.recoverRealm(ctx, protoconv.FromMessage[api.RecoverRequest](&options), true)
		if err != nil {
			return nil, err
		}
		encoded, err := proto.Marshal(protoconv.ToMessage(recovery, &pb.Recovery{}))
		return &recoverypb.Response{Recovery: encoded}, err
	}
	s.recovery.mutex.Lock()
	defer s.recovery.mutex.Unlock()
	report, err := s.buildReport(ctx)
	if err != nil || request.GetLeave() == nil {
		return &recoverypb.Response{Report: report}, err
	}
	return new(recoverypb.Response), s.leaveRaftGroup(report, request.GetLeave())
}

func (s *Store) serveRecovery(ctx context.Context, conn *transport.Conn) {
	var request recoverypb.Request
	_ = conn.SetReadDeadline(time.Now().Add(probeTimeout))
	if protodelim.UnmarshalFrom(bufio.NewReader(conn), &request) != nil {
		return
	}
	response, err := s.answerRecovery(ctx, &request)
	if err != nil {
		refusal := api.AsError(err, api.CodeInternal)
		response = &recoverypb.Response{ErrorCode: string(refusal.Code), ErrorMessage: refusal.Message}
	}
	_, _ = protodelim.MarshalTo(conn, response)
}

// errMemberAbsent means that a member accepts no connection.
var errMemberAbsent = errors.New("it does not answer")

// callMember sends request to member, which may be this node.
func (s *Store) callMember(ctx context.Context, member api.Member, request *recoverypb.Request) (*recoverypb.Response, error) {
	if member.Name == s.config.Node {
		return s.answerRecovery(ctx, request)
	}
	conn, err := s.dialPeer(ctx, member, recoveryChannel, memberDialTimeout)
	if err != nil {
		// An absent member is removed, which one pause of either process must not cause.
		conn, err = s.dialPeer(ctx, member, recoveryChannel, memberDialTimeout)
	}
	if errors.Is(err, transport.ErrRefused) {
		return nil, api.Errorf(api.CodeFailedPrecondition, "upgrade or stop node %s: %v", member.Name, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errMemberAbsent, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	response := new(recoverypb.Response)
	if _, err = protodelim.MarshalTo(conn, request); err == nil {
		err = protodelim.UnmarshalOptions{MaxSize: maxRecoveryBytes}.UnmarshalFrom(bufio.NewReader(conn), response)
	}
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "node %s has not completed its answer: %v", member.Name, err)
	}
	if response.GetErrorCode() != "" {
		return nil, api.Errorf(api.Code(response.GetErrorCode()), "node %s: %s", member.Name, response.GetErrorMessage())
	}
	return response, nil
}

func encodeMembers(members []api.Member) (encoded []*recoverypb.Member) {
	for _, member := range members {
		encoded = append(encoded, &recoverypb.Member{
			Name: member.Name, PeerAddress: member.PeerAddress, GrpcAddress: member.GRPCAddress, HttpAddress: member.HTTPAddress, IsStorage: member.Storage,
		})
	}
	return encoded
}

func decodeMembers(encoded []*recoverypb.Member) (members []api.Member) {
	for _, member := range encoded {
		members = append(members, api.Member{
			Name: member.GetName(), PeerAddress: member.GetPeerAddress(), GRPCAddress: member.GetGrpcAddress(), HTTPAddress: member.GetHttpAddress(), Storage: member.GetIsStorage(),
		})
	}
	return members
}
