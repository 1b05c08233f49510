// Package consensus replicates the commands of one realm with Raft.
package consensus

import (
	"context"
	"errors"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/vfs"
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

// StateMachine is the replicated state.
type StateMachine interface {
	Restore(manifest []byte) error
	Apply(entries []Entry) error
	Checkpoint() (manifest []byte, sync func() error, err error)
	CheckpointRecorded(manifest []byte)
	Install(ctx context.Context, manifest []byte) error
}

// Config configures a Node. A zero duration or threshold selects the default.
type Config struct {
	FS vfs.FS
	// Directory belongs to this package alone: DATA_DIRECTORY/raft.
	Directory string
	Realm     string
	Node      string
	Members   []api.Member
	Network   transport.Network
	Machine   StateMachine
	// Now is the wall clock; nil selects time.Now.
	Now func() time.Time

	HeartbeatInterval time.Duration
	ElectionTimeout   time.Duration
	CheckpointBytes   int64
	CheckpointEntries int
}

var errUnimplemented = errors.New("consensus is not implemented yet")

// Node is one member of a realm.
type Node struct{}

func Open(Config) (*Node, error)                               { return nil, errUnimplemented }
func (n *Node) Run(context.Context) error                      { return errUnimplemented }
func (n *Node) Propose(...Proposal)                            {}
func (n *Node) ReadBarrier(context.Context) error              { return errUnimplemented }
func (n *Node) Status() Status                                 { return Status{} }
func (n *Node) Changed() <-chan struct{}                       { return nil }
func (n *Node) Now() time.Time                                 { return time.Now() }
func (n *Node) Found(context.Context, []byte) error            { return errUnimplemented }
func (n *Node) AddLearner(context.Context, api.Member) error   { return errUnimplemented }
func (n *Node) PromoteLearner(context.Context, string) error   { return errUnimplemented }
func (n *Node) RemoveMember(context.Context, string) error     { return errUnimplemented }
func (n *Node) TransferLeadership(context.Context) error       { return errUnimplemented }
