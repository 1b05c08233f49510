package api

// RecoverRequest has the options of Maintenance.Recover. The first three are those of RestoreRequest.
type RecoverRequest struct {
	IgnoreCopies  []string `json:"ignore_copies,omitempty"`
	IgnoreArchive bool     `json:"ignore_archive,omitempty"`
	AcceptClock   bool     `json:"accept_clock,omitempty"`
	// ArchiveHistory chooses among several histories in the archive.
	ArchiveHistory HistoryID `json:"archive_history,omitempty"`
	// DryRun returns the plan and changes nothing. It asks no other realm.
	DryRun bool `json:"dry_run"`
}

// Recovery is the plan or the result of a recovery.
type Recovery struct {
	Incarnation Incarnation `json:"incarnation"`
	// Members are the running members, which form the recovered realm. AbsentMembers are removed from it.
	Members       []string `json:"members,omitempty"`
	AbsentMembers []string `json:"absent_members,omitempty"`
	// IsComplete is false for a plan, and while the members restart.
	IsComplete bool `json:"is_complete"`
}
