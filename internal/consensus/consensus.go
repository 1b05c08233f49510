// Package consensus replicates the commands of one realm with Raft.
//
// Package core makes the decisions, package disk stores them, package mesh
// carries messages and package wire defines the formats. A Node connects them
// with goroutines; a simulator calls Load and drives the same parts itself.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/disk"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/wal"
	"github.com/kolvana/realmlog/internal/transport"
)

type (
	// RaftIndex is core.RaftIndex.
	RaftIndex = core.RaftIndex
	// Proposal is core.Proposal.
	Proposal = core.Proposal
	// Entry is core.Entry.
	Entry = core.Entry
	// Status is core.Status.
	Status = core.Status
)

// StateMachine is the replicated state. Its methods are called one at a time and
// may block. An error ends the node, except that Checkpoint, its sync function
// and Install are retried after syscall.ENOSPC. If it is also a core.Deleter, Apply
// may return core.ErrSuperseded, and Restore core.ErrInstallIncomplete.
type StateMachine interface {
	// Restore is called by Open with the manifest of the last checkpoint, or nil
	// for the initial state. It returns bincodec.ErrCorrupt if the local files cannot
	// reach that checkpoint. Restore(nil) and Install then follow.
	Restore(manifest []byte) error
	// Apply applies committed entries in order.
	Apply(entries []Entry) error
	// Checkpoint quickly captures the state. The function sync makes it durable,
	// and runs concurrently with later calls of Apply.
	Checkpoint() (manifest []byte, sync func() error, err error)
	// CheckpointRecorded reports that no later Restore gets an older manifest. It also follows Install.
	CheckpointRecorded(manifest []byte)
	// Install durably advances the state to manifest, which another node's
	// Checkpoint returned. If it is canceled, the next call is Install again,
	// possibly with an older manifest that is still ahead of the last Apply.
	Install(ctx context.Context, manifest []byte) error
}

// Config configures a Node.
type Config struct {
	FS vfs.FS
	// Directory belongs to this package alone: DATA_DIRECTORY/raft.
	Directory string
	Realm     string
	Node      string
	// Members includes Node. It is the membership that Bootstrap bootstraps, and how an empty node finds its peers.
	Members []api.Member
	Network transport.Network
	Machine StateMachine
	// CheckState, if set, is called between two calls of Machine, before the node starts to serve. An error ends the node.
	CheckState func(context.Context) error
	// KeepDropped, if set, preserves what is about to be removed from the WAL without a commit.
	KeepDropped func(wire.Dropped)
	// Now is the wall clock; nil selects time.Now.
	Now func() time.Time
	// PreviousClock is the result of SaveClock, if this process has run a node on Directory before.
	PreviousClock SavedClock
	// Logger is nil for slog.Default.
	Logger *slog.Logger

	// These fields are described in core.Config. Zero selects the default.
	Formats           format.Range
	GracePeriod       time.Duration
	BootstrapTimeout  time.Duration
	CommitInterval    time.Duration
	ClockStepDelay    time.Duration
	HasLinks          bool
	IsContinued       bool
	AwaitsBootstrap   bool
	ReadManifestTime  func(manifest []byte) time.Time
	CheckpointBytes   int64
	CheckpointEntries int
	Memory            memory.Budget
	IsBelowReserve    func() bool

	WAL wal.Options
}

func (c Config) validateMembers() error {
	if len(c.Members) > core.MaxMemberCount {
		return fmt.Errorf("members lists %d nodes; the limit is %d", len(c.Members), core.MaxMemberCount)
	}
	ids := map[uint64]bool{}
	for _, member := range c.Members {
		if member.Name == "" || ids[wire.NodeID(member.Name)] {
			return fmt.Errorf("member name %q is empty or listed twice", member.Name)
		}
		ids[wire.NodeID(member.Name)] = true
	}
	if !ids[wire.NodeID(c.Node)] {
		return fmt.Errorf("members does not list this node, %q", c.Node)
	}
	return nil
}

// Load opens the directory, restores the state machine and returns the two parts
// that a driver runs. It starts no goroutine and uses neither Network nor Now.
func Load(config Config, random *rand.Rand) (*core.Core, *disk.Disk, error) {
	if err := config.validateMembers(); err != nil {
		return nil, nil, err
	}
	logger := cmp.Or(config.Logger, slog.Default())
	storage, stored, err := disk.Open(disk.Options{
		FS: config.FS, Directory: config.Directory, Realm: config.Realm, Node: config.Node, Logger: logger, WAL: config.WAL,
		KeepDropped: config.KeepDropped,
	})
	if err != nil {
		return nil, nil, err
	}
	var manifest []byte
	if stored.Checkpoint != nil {
		manifest = stored.Checkpoint.Manifest
	}
	err = config.Machine.Restore(manifest)
	machineLost := manifest != nil && errors.Is(err, bincodec.ErrCorrupt)
	if machineLost {
		logger.Error("the store cannot reach its checkpoint; this node votes once it has fetched it from its peers", "error", err)
	}
	isInstallIncomplete := errors.Is(err, core.ErrInstallIncomplete)
	if machineLost || isInstallIncomplete {
		err = config.Machine.Restore(nil)
	}
	deleter, _ := config.Machine.(core.Deleter)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("restore the last checkpoint: %w", err), storage.Close())
	}
	return core.New(core.Config{
		Formats: config.Formats, Node: config.Node, Members: config.Members, Random: random, Logger: logger,
		GracePeriod: config.GracePeriod, BootstrapTimeout: config.BootstrapTimeout, CommitInterval: config.CommitInterval,
		ClockStepDelay: config.ClockStepDelay, HasLinks: config.HasLinks, IsContinued: config.IsContinued, AwaitsBootstrap: config.AwaitsBootstrap, ReadManifestTime: config.ReadManifestTime,
		PreviousClock: config.PreviousClock.advanceToNow(), CheckpointBytes: config.CheckpointBytes, CheckpointEntries: config.CheckpointEntries, Memory: config.Memory,
		AcceptsPeers: config.Network != nil, Deleter: deleter, IsBelowReserve: config.IsBelowReserve, IsInstallIncomplete: isInstallIncomplete,
	}, stored, machineLost), storage, nil
}
