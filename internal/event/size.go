package event

import "github.com/kolvana/realmlog/api"

// CountBytes returns the total length of the names and payloads of stored.
func CountBytes(stored *api.Event) int {
	return len(stored.Stream) + len(stored.ID) + len(stored.Type) + len(stored.Data) + len(stored.Metadata)
}
