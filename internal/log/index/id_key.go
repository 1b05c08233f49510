package index

import (
	"crypto/rand"
	"encoding/binary"
	"errors"

	"github.com/dchest/siphash"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

// IDKey is the secret of the ID hashes in one index. With a public hash, a client could choose IDs that all
// collide, and each append would be compared with all of them. The footer of each run with IDs has the key.
type IDKey [16]byte

// HashID returns the hash of an event ID in the form of api.CanonicalEventID. It is part of the file format.
func (k *IDKey) HashID(stream, canonicalID string) uint64 {
	var buffer [128]byte
	input := append(append(append(buffer[:0], byte(len(stream))), stream...), canonicalID...)
	return siphash.Hash(binary.LittleEndian.Uint64(k[:8]), binary.LittleEndian.Uint64(k[8:]), input)
}

// maskChainHash is its own inverse. A release that has no keys finds that a run with a masked hash does not match its log, and rebuilds it.
func (k *IDKey) maskChainHash(hash event.ChainHash) event.ChainHash {
	for index := range min(len(k), len(hash)) {
		hash[index] ^= k[index]
	}
	return hash
}

// LoadIDKey returns the key of the runs in directory, or a new one if no intact run has a key.
func LoadIDKey(filesystem vfs.FS, directory string, resources *Resources) (key IDKey, _ error) {
	x := &Index{fs: filesystem, directory: directory, resources: resources}
	names, err := x.listRuns()
	if err != nil {
		return key, err
	}
	for _, name := range names {
		candidate := x.newRun(name.String())
		switch stored, err := candidate.readFooter(); {
		case err != nil && !errors.Is(err, bincodec.ErrCorrupt):
			return key, candidate.wrapError(err)
		case err == nil && stored.idKey != key:
			return stored.idKey, nil
		}
	}
	if key = resources.options.NewIDKey; key == (IDKey{}) {
		_, err = rand.Read(key[:])
	}
	return key, err
}
