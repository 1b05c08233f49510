// Package model defines the orchestrator's streams and events, the appends that
// write them, and the State that is folded from them.
package model

import (
	"strings"

	"github.com/kolvana/realmlog/api"
)

// Kind is the KIND of a stream REALM/build/KIND/NAME.
type Kind string

// Stream kinds, with their NAME.
const (
	// KindJob has a job name, or ImportedID of another realm's.
	KindJob Kind = "job"
	// KindWant, KindRun, KindTaint and KindBackfill have an ID.
	KindWant     Kind = "want"
	KindRun      Kind = "run"
	KindTaint    Kind = "taint"
	KindBackfill Kind = "backfill"
	// KindPartition has a PATH.
	KindPartition Kind = "partition"
	// KindStale has the PATH of a partition.
	KindStale Kind = "stale"
	// KindCode has the hash of a job's directory, and holds chunks of its archive.
	KindCode Kind = "code"
	// KindPresence has a worker name, and holds the renewals that reached a node other than the leader.
	KindPresence Kind = "presence"
	// KindOutput and KindLog have a run ID, and hold chunks of bytes.
	KindOutput Kind = "output"
	KindLog    Kind = "log"
	// KindCopy has RUN_ID/CHUNK_COUNT, and repeats an output that retention has deleted. See output_copy.go.
	KindCopy Kind = "copy"
	// KindConsumer has the ID of a run of any realm, and lists the local instances built from its output, the last attempts that have failed on it, and the runs that have read it and reported missing inputs.
	KindConsumer Kind = "consumer"
	// KindWorker has a worker name, and holds its registrations.
	KindWorker Kind = "worker"
	// KindQueue has a worker name. Workers never write it, and execute only the
	// runs in it, so a worker's credentials cannot make another worker run a command.
	KindQueue Kind = "queue"
	// KindSchedule has the NAME of a job stream.
	KindSchedule Kind = "schedule"
	// KindOutbox has the name of the realm that reads it.
	KindOutbox Kind = "outbox"
	// KindOperation has the ID of an api.Operation.
	KindOperation Kind = "operation"
	// KindCommand has the names of CommandStream and CommandEndStream.
	KindCommand Kind = "command"
	// KindScheduler has the fixed names of EpochStream and the functions after it.
	KindScheduler Kind = "scheduler"
)

// StreamPrefix returns the prefix of every orchestrator stream of realm.
func StreamPrefix(realm string) string { return realm + "/build/" }

// Stream returns the stream of this kind for name.
func (k Kind) Stream(realm, name string) string { return StreamPrefix(realm) + string(k) + "/" + name }

// SplitStream returns the KIND and NAME of an orchestrator stream.
func SplitStream(stream string) (Kind, string) {
	realm, _ := api.SplitStream(stream)
	kind, name, _ := strings.Cut(strings.TrimPrefix(stream, StreamPrefix(realm)), "/")
	return Kind(kind), name
}

// PartitionStream returns the stream of a REALM/PATH partition.
func PartitionStream(partition string) string {
	return KindPartition.Stream(api.SplitStream(partition))
}

// CatalogStream returns the stream whose last event lists the jobs that realm publishes.
func CatalogStream(realm string) string { return KindJob.Stream(realm, "@catalog") }

// EpochStream returns the stream whose version fences the scheduler of realm.
func EpochStream(realm string) string { return KindScheduler.Stream(realm, "epoch") }

// ClockStream returns the stream of the lease clock of realm.
func ClockStream(realm string) string { return KindScheduler.Stream(realm, "clock") }

// CancelStream returns the stream that has one event for each canceled backfill of realm. New runs are conditional on
// it, because the wants of a backfill end after it, and its own stream also grows with its progress.
func CancelStream(realm string) string { return KindScheduler.Stream(realm, "cancels") }

// InboxStream returns the stream that records how far realm has imported other realms' streams.
func InboxStream(realm string) string { return KindScheduler.Stream(realm, "inbox") }

// InvalidationStream returns the stream that announces the tainted instances of realm to other realms.
func InvalidationStream(realm string) string { return KindScheduler.Stream(realm, "invalidations") }

// RelayedStream returns the stream whose last event lists the realms that realm mirrors, for those that read it through a relay.
func RelayedStream(realm string) string { return KindScheduler.Stream(realm, "relayed") }

// OpenItemsStream returns the stream of the OpenItemsListed events of realm.
func OpenItemsStream(realm string) string { return KindScheduler.Stream(realm, "open") }

// HistoryStream returns the stream that has one event for the bootstrap and for each restore of realm.
func HistoryStream(realm string) string { return realm + "/$realm" }

// GeneratedIDPrefix starts every ID that the scheduler generates, and no ID from a client.
const GeneratedIDPrefix = "@"

const importedIDPrefix = GeneratedIDPrefix + "from:"

// ImportedID returns the local ID of a job, want, taint or backfill that has id in origin.
func ImportedID(origin, id string) string { return importedIDPrefix + origin + ":" + id }

// SplitImportedID is the inverse of ImportedID.
func SplitImportedID(localID string) (origin, id string, isImported bool) {
	rest, isImported := strings.CutPrefix(localID, importedIDPrefix)
	origin, id, _ = strings.Cut(rest, ":")
	return origin, id, isImported && api.ValidateRealm(origin) == nil
}

// NewRunID returns a run ID that is unique among all realms if suffix is unique in realm.
func NewRunID(realm, suffix string) string { return realm + "." + suffix }

// RunRealm returns the realm of a run ID.
func RunRealm(runID string) string {
	realm, _, _ := strings.Cut(runID, ".")
	return realm
}
