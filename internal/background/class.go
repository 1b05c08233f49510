package background

// Class is a kind of background work.
type Class int

// The classes, from the highest priority to the lowest.
const (
	// Replication copies a mirror from a peer. Watermarks wait for it.
	Replication Class = iota
	// Indexing indexes a backlog. Reads by stream wait for it.
	Indexing
	// CatchUp sends a backlog to another realm, or receives and verifies one.
	CatchUp
	// Replay serves history to a client.
	Replay
	// Repair copies a sealed segment, or replaces damaged blocks.
	Repair
	// Upload writes to the archive.
	Upload
	// Maintenance checks or re-encodes stored data.
	Maintenance
	// ClassCount is the count of classes.
	ClassCount
)

// Classes that wait get time in proportion to their weights, so none starves.
// Those that complete a catch-up outweigh the one that feeds them.
var classes = [ClassCount]struct {
	name   string
	weight int64
}{
	Replication: {"replication", 16},
	Indexing:    {"indexing", 16},
	CatchUp:     {"catch_up", 8},
	Replay:      {"replay", 4},
	Repair:      {"repair", 2},
	Upload:      {"upload", 1},
	Maintenance: {"maintenance", 1},
}

func (c Class) String() string { return classes[c].name }
