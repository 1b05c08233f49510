package api

import "github.com/google/uuid"

// NewID returns a UUIDv7, for an event, want, taint or backfill. Keep it for retries. Because it
// starts with the time, it takes about 6 bytes less on an uplink than a random UUID.
func NewID() string { return uuid.Must(uuid.NewV7()).String() }
