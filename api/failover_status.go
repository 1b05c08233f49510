package api

// FailoverStatus describes one of a pair of data centres.
type FailoverStatus struct {
	// IsStandby is false at the primary.
	IsStandby bool `json:"standby"`
	// OtherRealm is the name of the pair that the other data centre serves.
	OtherRealm string `json:"other_realm,omitempty"`
	// IsLinked is true while the primary and the standby have a link.
	IsLinked bool `json:"linked"`
	// LagSeconds is the time since the standby last had everything that the primary had reported, or since this node started.
	// LagEvents counts the reported events of all origins that it lacks. Both are 0 at the primary.
	LagSeconds float64 `json:"lag_seconds"`
	LagEvents  uint64  `json:"lag_events"`
	// IsFenced is true at a primary that accepts no appends, because its standby takes over.
	IsFenced bool `json:"fenced"`
	// Lost has the events of the primary realm that this data centre keeps, and the current history lacks.
	Lost []LostRange `json:"lost,omitempty"`
}
