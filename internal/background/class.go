package background

// Class is a kind of background work.
type Class int

// The classes.
const (
	// CriticalTransfer receives a long backlog or a live tail, from a link or a peer, in a realm with so many
	// origins that it would otherwise queue behind hundreds of short backlogs. It also sends the own log to a standby.
	CriticalTransfer Class = iota
	// Replication copies a mirror from a peer. Watermarks wait for it.
	Replication
	// CatchUp sends a backlog to another realm, or receives and verifies one.
	CatchUp
	// ExportScan selects the events for a realm that receives a part of a log. Its cost is the product of links and events.
	ExportScan
	// Replay serves history to a client.
	Replay
	// Indexing indexes a backlog. A read by stream indexes what it needs, so only builds wait for it.
	Indexing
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
// Those that complete a watermark outweigh the one that feeds them.
var classes = [ClassCount]struct {
	name   string
	weight int64
}{
	CriticalTransfer: {"critical_transfer", 64},
	Replication:      {"replication", 16},
	CatchUp:          {"catch_up", 8},
	ExportScan:       {"export_scan", 8},
	Replay:           {"replay", 16},
	Indexing:         {"indexing", 2},
	Repair:           {"repair", 2},
	Upload:           {"upload", 1},
	Maintenance:      {"maintenance", 1},
}

func (c Class) String() string { return classes[c].name }
