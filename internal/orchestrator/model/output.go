package model

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// OutputDigest is an io.Writer that computes the size and hash of an output.
type OutputDigest struct {
	hash      hash.Hash
	sizeBytes int64
}

// NewOutputDigest returns the digest of no bytes.
func NewOutputDigest() *OutputDigest { return &OutputDigest{hash: sha256.New()} }

func (d *OutputDigest) Write(data []byte) (int, error) {
	d.sizeBytes += int64(len(data))
	return d.hash.Write(data)
}

// Describe returns the description of the bytes written.
func (d *OutputDigest) Describe() *api.Output {
	return &api.Output{SizeBytes: d.sizeBytes, SHA256: hex.EncodeToString(d.hash.Sum(nil))}
}

// Verify returns an error unless the bytes written are the expected output of instance.
func (d *OutputDigest) Verify(instance api.Instance, expected api.Output) error {
	if actual := d.Describe(); actual.SHA256 != expected.SHA256 {
		return api.Errorf(api.CodeInternal, "the output of %s has SHA-256 %s, but run %s published %s", instance.Partition, actual.SHA256, instance.RunID, expected.SHA256)
	}
	return nil
}

// CopyOutput writes an output that is stored as events to destination, and verifies its hash.
func (r Reader) CopyOutput(destination io.Writer, instance api.Instance, expected api.Output) error {
	digest := NewOutputDigest()
	destination = io.MultiWriter(destination, digest)
	if err := r.VisitEvents(KindOutput.Stream(partition.Realm(instance.Partition), instance.RunID), 0, func(event api.Event) (bool, error) {
		if digest.sizeBytes >= min(expected.SizeBytes, api.MaxOutputBytes) {
			return false, nil
		}
		_, err := destination.Write(event.Data)
		return true, err
	}); err != nil {
		return err
	}
	return digest.Verify(instance, expected)
}
