package access

import (
	"crypto/rand"
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// maxVersionHandles is the count of handles after which the oldest is overwritten. It is a power of 2.
const maxVersionHandles = 4096

// versionHandles lets a user without a read grant append on condition that a stream is unchanged; see api.ProbeVersion.
// A handle is random apart from its index, so it reveals neither the version nor whether that has changed.
type versionHandles struct {
	mutex     sync.Mutex
	entries   [maxVersionHandles]versionHandle
	nextIndex int
}

type versionHandle struct {
	handle, version api.Version
	streamHash      uint64
}

func isVersionProbe(appends []api.StreamAppend) bool {
	return len(appends) == 1 && appends[0].ExpectedVersion == api.ProbeVersion
}

// issueHandle returns a new handle for version of stream.
func (h *versionHandles) issueHandle(stream string, version api.Version) api.Version {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	randomBits := api.Version(binary.BigEndian.Uint64(random[:])%uint64(api.VersionHandleCount)) &^ (maxVersionHandles - 1)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	handle := api.MinVersionHandle + randomBits + api.Version(h.nextIndex)
	h.entries[h.nextIndex] = versionHandle{handle, version, xxh3.HashString(stream)}
	h.nextIndex = (h.nextIndex + 1) % maxVersionHandles
	return handle
}

// resolveHandles replaces each known handle in appends by its version. An unknown one remains, and matches no stream.
func (h *versionHandles) resolveHandles(appends []api.StreamAppend) {
	for index := range appends {
		part := &appends[index]
		if !part.ExpectedVersion.IsHandle() {
			continue
		}
		h.mutex.Lock()
		entry := h.entries[part.ExpectedVersion%maxVersionHandles]
		h.mutex.Unlock()
		if entry.handle == part.ExpectedVersion && entry.streamHash == xxh3.HashString(part.Stream) {
			part.ExpectedVersion = entry.version
		}
	}
}
