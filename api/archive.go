package api

// Gap is a range of a log that the nodes have deleted, and that the archive has lost.
type Gap struct {
	// Log is a realm, a fork archive, or "$merge" for the records of the merged order.
	Log   string   `json:"log"`
	First Position `json:"first_position"`
	Last  Position `json:"last_position"`
	// ResumeAfter is set in the error of a forward replay, which continues with it as ReadEventsRequest.After, in CurrentHistory.
	// A merged replay then also skips the events of other realms up to there.
	ResumeAfter Cursor `json:"resume_after,omitempty"`
}

// RepairArchiveRequest lets a realm continue with a store that lacks some or all of its archive.
type RepairArchiveRequest struct {
	// DeclareLost commits the ranges that no source supplies as gaps.
	DeclareLost bool `json:"declare_lost"`
}

// ArchiveRepair is the result of a RepairArchiveRequest.
type ArchiveRepair struct {
	// Committed is false if some of Gaps are not committed, because that needs DeclareLost.
	Committed bool `json:"committed"`
	// RefilledEvents counts the deleted events that were uploaded again from other nodes, sites and standbys.
	RefilledEvents uint64 `json:"refilled_events"`
	Gaps           []Gap  `json:"gaps"`
}
