// Package store runs the state machine of a realm on one node: it proposes
// appends, serves reads, and keeps the node's logs complete.
package store

import (
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transport"
)

// TransferChannel serves each log of a node to its peers with transfer.Serve,
// under the names of machine.Machine.FindLog. A mirror is served beyond its watermark.
const TransferChannel transport.Channel = "store.transfer"

// The types of package machine that appear in the methods of Store.
type (
	// Machine is the state machine without goroutines.
	Machine = machine.Machine
	// MirrorCheck compares this node's copy of a mirror with the committed state.
	MirrorCheck = machine.MirrorCheck
	// Origin is the replicated state of the mirror of another realm.
	Origin = machine.Origin
	// Watermark advances the readable prefix of a mirror.
	Watermark = machine.Watermark
	// Lineage lists the incarnations of a log, oldest first.
	Lineage = machine.Lineage
)
