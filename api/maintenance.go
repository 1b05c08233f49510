package api

import (
	"context"
	"io"
	"time"
)

// Maintenance verifies, backs up and restores a realm. Methods return *Error.
type Maintenance interface {
	// Verify reads every block and index of one node, repairs what is damaged,
	// and compares the node's chain hashes with those of its peers. The leader also reads the archive.
	Verify(ctx context.Context) (VerifyReport, error)
	// Backup writes a consistent backup to output while appends continue.
	Backup(ctx context.Context, request BackupRequest, output io.Writer) error
	// CheckRestoreTarget fails unless every member is running and holds no events. It changes nothing.
	CheckRestoreTarget(ctx context.Context) (RestoreTarget, error)
	// Restore bootstraps the realm as a new incarnation of the backup in input. It first asks
	// the linked realms for their mirrors, and adds the later events of the longest one.
	Restore(ctx context.Context, request RestoreRequest, input io.Reader) (Incarnation, error)
	// Promote makes a standby serve the realm that it mirrors. Its nodes then restart, so the answer may be lost.
	// Repeat the request with a new client until the result is complete.
	Promote(ctx context.Context, request PromoteRequest) (Promotion, error)
	// Recover restores a realm without a majority from its running members and every other copy. They restart
	// for that, so an answer may be lost. Repeat the request until the result is complete.
	Recover(ctx context.Context, request RecoverRequest) (Recovery, error)
	// FenceMirror ends the mirrored incarnation of another realm at its watermark
	// and starts the incarnation that a restore from this mirror continues.
	FenceMirror(ctx context.Context, request FenceRequest) (Incarnation, error)
	// ResolveFork keeps a forked mirror as an archive and mirrors the conflicting history.
	ResolveFork(ctx context.Context, request ResolveForkRequest) (ForkResolution, error)
	// AcceptBareVersions ends the refusal of versions without a history, which each restore of the realm starts.
	AcceptBareVersions(ctx context.Context, request AcceptBareVersionsRequest) (BareVersionAcceptance, error)
	// RetireRealm stops expecting a link to a mirrored realm. Its mirror stays.
	RetireRealm(ctx context.Context, request RetireRequest) (Retirement, error)
	// RepairArchive uploads what the store lacks, from any source, and continues with that store. Only the leader accepts it.
	RepairArchive(ctx context.Context, request RepairArchiveRequest) (ArchiveRepair, error)
}

// VerifyReport is the result of verifying one node.
type VerifyReport struct {
	Node string      `json:"node"`
	Logs []LogReport `json:"logs"`
	// RepairedRanges counts the damaged ranges of blocks that were repaired during the call.
	RepairedRanges uint64 `json:"repaired_ranges"`
	// Problems is empty if the node's data is intact and no peer contradicts it.
	Problems []string `json:"problems"`
}

// LogReport describes one verified log: the realm's own, the merge log, a mirror or an archive.
type LogReport struct {
	Name     string   `json:"name"`
	Position Position `json:"position"`
	// Hash is the chain hash at Position, in hexadecimal.
	Hash string `json:"hash"`
	// AgreeingPeers have the same chain hash, as far as their copies reach.
	AgreeingPeers []string `json:"agreeing_peers"`
}

// BackupRequest selects the content of a backup.
type BackupRequest struct {
	// Realm selects one log: the local realm's own, a mirror or an archive. If it
	// is empty, the backup has the own log, all mirrors and the merged order.
	Realm string `json:"realm"`
	// Stale backs up what the node has, without contacting a majority.
	Stale bool `json:"stale"`
	// After omits the events up to this position, which RestoreTarget.StagedPosition supplies. It needs Realm.
	After Position `json:"after"`
	// WithMirrors makes a realm that dials Realm, such as a standby, add its mirrors of the realms that it does not dial. It needs Realm.
	WithMirrors bool `json:"with_mirrors,omitempty"`
}

// RestoreTarget describes a node that can run a restore.
type RestoreTarget struct {
	Realm string `json:"realm"`
	Node  string `json:"node"`
	// StagedPosition is how much of the realm's log an interrupted restore has left on Node.
	StagedPosition Position `json:"staged_position"`
	// ArchiveURL is that in the configuration of Node.
	ArchiveURL string `json:"archive_url,omitempty"`
	// IsRoot is true if the realm has no uplink.
	IsRoot bool `json:"is_root,omitempty"`
}

// RestoreRequest has the options of a restore.
type RestoreRequest struct {
	// IncarnationID is the result of FenceMirror, whose event must end the
	// backup. It is optional. The restore starts its own incarnation in either case.
	// No other mirror continues a fence, so none is asked for.
	IncarnationID string `json:"incarnation_id"`
	// IgnoreCopies has path.Match patterns of the realms whose mirrors are neither awaited nor used.
	IgnoreCopies []string `json:"ignore_copies,omitempty"`
	// FromArchive replaces the backup with the restore point of that history, or CurrentHistory, in the node's archive.
	FromArchive HistoryID `json:"from_archive,omitempty"`
	// A backup is completed from the archive, unless IgnoreArchive is set or IgnoreCopies has "*". ArchiveHistory chooses among several histories there.
	IgnoreArchive  bool      `json:"ignore_archive,omitempty"`
	ArchiveHistory HistoryID `json:"archive_history,omitempty"`
	// AcceptClock restores although the clocks of the linked realms contradict those of the nodes.
	AcceptClock bool `json:"accept_clock,omitempty"`
	// DryRun reads only the header of the backup, asks for the mirrors and changes nothing.
	DryRun bool `json:"dry_run"`
}

// Incarnation is the part of a realm's log that a restore starts.
type Incarnation struct {
	Realm string `json:"realm"`
	// ID is empty in a dry run.
	ID string `json:"id"`
	// ParentPosition is the last position kept from the previous incarnation.
	ParentPosition Position `json:"parent_position"`
	// ParentTime is the commit time at ParentPosition. A dry run that would use a copy leaves it zero.
	ParentTime time.Time `json:"parent_time"`
	// Copies describes the mirrors that a restore asked for, longest first.
	Copies []LogCopy `json:"copies,omitempty"`
	// UsesArchive is true if the realm is restored from a restore point in its own archive.
	UsesArchive bool `json:"uses_archive,omitempty"`
	// Logs has the source of each restored log, the own one first.
	Logs []RestoredLog `json:"logs,omitempty"`
	// Omitted has the logs of which a source has events that the restore leaves out. Position 0 means an unknown one.
	Omitted []RestoredLog `json:"omitted,omitempty"`
}

// RestoredLog is how far one source of a restore has the own log, a mirror or a fork archive.
type RestoredLog struct {
	Name     string   `json:"name"`
	Position Position `json:"position"`
	// Source is a description for operators.
	Source string `json:"source"`
}

// LogCopy is the mirror that Realm has of a realm that is being restored.
type LogCopy struct {
	Realm string `json:"realm"`
	// Position is the end of the mirror.
	Position Position  `json:"position"`
	State    CopyState `json:"state"`
	// Detail is the error of a copy in state CopyUnavailable.
	Detail string `json:"detail,omitempty"`
}

// CopyState says why a restore has used a LogCopy or not.
type CopyState string

// States of a LogCopy. The last three describe a copy that is longer than the restored log.
const (
	CopyUsed      CopyState = "used"
	CopyNotLonger CopyState = "not_longer"
	CopyNoAnswer  CopyState = "no_answer"
	// CopyFiltered has only the exported streams.
	CopyFiltered CopyState = "filtered"
	// CopyConflicting has another history than the backup.
	CopyConflicting CopyState = "conflicting"
	// CopyUnavailable could not be fetched. It makes a restore fail, except in a dry run.
	CopyUnavailable CopyState = "unavailable"
)

// FenceRequest names the mirror to fence.
type FenceRequest struct {
	Realm  string `json:"realm"`
	DryRun bool   `json:"dry_run"`
}

// ResolveForkRequest names a forked mirror.
type ResolveForkRequest struct {
	Realm string `json:"realm"`
	// Archive is the realm name under which the old mirror stays readable. Default: REALM-fork-N.
	Archive string `json:"archive"`
	DryRun  bool   `json:"dry_run"`
}

// ForkResolution describes the two histories of a resolved fork.
type ForkResolution struct {
	Realm   string `json:"realm"`
	Archive string `json:"archive"`
	// ArchivePosition is the end of the archived history.
	ArchivePosition Position `json:"archive_position"`
	// SharedPosition is how far the histories are known to be equal. More may turn out to be.
	SharedPosition Position `json:"shared_position"`
}

// RetireRequest names a mirrored realm.
type RetireRequest struct {
	Realm string `json:"realm"`
	Undo  bool   `json:"undo"`
}

// Retirement is the result of a RetireRequest.
type Retirement struct {
	Realm   string `json:"realm"`
	Retired bool   `json:"retired"`
	// Position is the end of the mirror.
	Position Position `json:"position"`
}
