package auth

import (
	"fmt"
	"log/slog"

	"github.com/kolvana/realmlog/internal/auth/certs"
)

// RevocationDigest implements transport.Security.
func (s nodeSecurity) RevocationDigest() string {
	current := s.authority.current.Load()
	current.digestOnce.Do(func() { current.revocationDigest = current.revocations.ComputeDigest() })
	return current.revocationDigest
}

// EncodeRevocations implements transport.Security.
func (s nodeSecurity) EncodeRevocations() []byte {
	return s.authority.current.Load().revocations.Encode()
}

// MergeRevocations implements transport.Security. The CA has signed the lists, so their sender needs no trust.
func (s nodeSecurity) MergeRevocations(encoded []byte) error {
	s.authority.updateMutex.Lock()
	defer s.authority.updateMutex.Unlock()
	current := s.authority.current.Load()
	received, err := certs.ParseRevocations(encoded, current.roots...)
	if err != nil {
		return fmt.Errorf("the revocation list of the other end: %w", err)
	}
	if current.revocations.Covers(received) {
		return nil
	}
	slog.Warn("another node has a newer revocation list, which is now in effect; copy the CA's list to this node")
	s.authority.applySnapshot(&snapshot{
		users: current.users, keyPair: current.keyPair, roots: current.roots,
		revocations: received.Merge(current.revocations),
	})
	return nil
}
