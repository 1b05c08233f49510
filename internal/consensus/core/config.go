package core

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/format"
)

// Config configures a Core. A zero duration or threshold selects its default.
type Config struct {
	Node string
	// Members is the membership to bootstrap, and how an empty node finds its peers.
	Members []api.Member
	// Random must differ between boots: it yields the boot nonce and realm IDs.
	Random *rand.Rand
	Logger *slog.Logger
	// Formats are the versions that the node announces; the zero value selects format.Supported.
	Formats format.Range

	// GracePeriod is the idle time after which recovery stops waiting for a peer.
	GracePeriod time.Duration
	// BootstrapTimeout is how long the coordinator of a bootstrap waits for all members.
	BootstrapTimeout time.Duration
	// CommitInterval is the least time between two small entries. At 750 appends/s on fast disks, 5 ms saves 62% of the CPU time of a realm.
	// It is 0 by default, because it adds up to that time to each append. Set it where cores are scarce: journal/commit-interval.md.
	CommitInterval time.Duration
	// ClockStepDelay is how long a step of the system clocks must last if no linked realm confirms it.
	ClockStepDelay time.Duration
	// HasLinks means that the node dials or accepts other realms, whose clocks can confirm the time after a restart.
	HasLinks bool
	// ReadManifestTime, if set, returns the last commit time in the initial snapshot of a restored realm.
	ReadManifestTime func(manifest []byte) time.Time
	// IsContinued means that this process has just stopped a confirmed Core on the same directory, which so has lost no write.
	IsContinued bool
	// PreviousClock, unless nil, is the realm clock of a Core that this process has stopped, as of the call of New.
	PreviousClock *realmclock.Report
	// AwaitsBootstrap keeps an empty node from joining the realm of its peers, which a recovery replaces.
	AwaitsBootstrap bool
	// AcceptsPeers means that other nodes can connect, also ones that Members does not list.
	AcceptsPeers bool
	// A checkpoint is due after CheckpointBytes or CheckpointEntries have been applied.
	CheckpointBytes   int64
	CheckpointEntries int
	// Memory bounds the proposals and the log, and has the default of CheckpointBytes. The default is that of unlimited memory.
	Memory memory.Budget
	// Deleter is nil for a state machine that deletes nothing.
	Deleter Deleter
	// IsBelowReserve reports whether the node refuses appends for lack of free space. It must not block; nil means never.
	IsBelowReserve func() bool
	// IsInstallIncomplete means that the state machine is in its initial state after ErrInstallIncomplete.
	IsInstallIncomplete bool
}

func (c Config) withDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Formats = cmp.Or(c.Formats, format.Supported())
	c.BootstrapTimeout = cmp.Or(c.BootstrapTimeout, 8*time.Second)
	c.GracePeriod = cmp.Or(c.GracePeriod, 5*time.Second)
	c.ClockStepDelay = cmp.Or(c.ClockStepDelay, realmclock.DefaultStepDelay)
	c.Memory = cmp.Or(c.Memory, memory.DivideMemory(math.MaxInt64, false))
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, c.Memory[memory.RaftCheckpoint])
	c.CheckpointEntries = cmp.Or(c.CheckpointEntries, 20_000)
	if c.IsBelowReserve == nil {
		c.IsBelowReserve = func() bool { return false }
	}
	return c
}

// Size limits.
const (
	// MaxCommandBytes is the size of the largest command.
	MaxCommandBytes = 16 << 20
	// MaxMessageBytes bounds an encoded message. An entry holds at most two oversized batches.
	MaxMessageBytes = 2*MaxCommandBytes + 8*fullBatchBytes
	// pipelinedBytes is the size at which the leader's next entry stops waiting for the previous one.
	pipelinedBytes = 64 << 10
	// fullBatchBytes is the size at which a batch takes no further proposal.
	fullBatchBytes = 256 << 10
	// maxPartialBatchCount is the count of batches in flight from which a follower forwards only full ones.
	maxPartialBatchCount = 8
	// maxAdmittedCount and memory.Proposals bound the unresolved proposals of one node.
	maxAdmittedCount = 1 << 14
	// memory.UncommittedEntries and maxInflightMessages bound what one follower has not acknowledged.
	maxInflightMessages = 1024
)

// Timeouts and intervals.
const (
	heartbeatInterval = 125 * time.Millisecond
	// electionTimeout is the idle time after which a follower abandons its leader.
	electionTimeout = 800 * time.Millisecond
	// leaderWaitTimeout is how long requests wait on a node that cannot serve them.
	leaderWaitTimeout = 2500 * time.Millisecond
	// queueTimeout is the age at which a read barrier, or a proposal that is not in flight, is refused.
	queueTimeout = 5 * time.Second
	// requestTimeout ends a proposal in flight or an administrative request.
	requestTimeout = 10 * time.Second
	// retryInterval is the idle time after which a message to the leader is presumed lost.
	retryInterval = 500 * time.Millisecond
	probeInterval = time.Second
	// idleDelay is the time without a new entry after which a node is idle.
	idleDelay = 3 * time.Second
	// contactTimeout is the age up to which a peer's answer shows that it is reachable.
	contactTimeout = 3 * probeInterval
)
