package api

// MaxEarlyOutputBytes is the largest output that another realm receives ahead of a backlog.
const MaxEarlyOutputBytes = 64 << 10
