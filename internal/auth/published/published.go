// Package published lets a client learn the revocations of headquarters from any node, and keep them for its user's later processes.
//
// Invariant: a record takes effect only for a node whose headquarters has signed it, so a stolen node of a site can forge none.
// It stays in effect while its signer or another node that enforces it is valid, so retiring the signer undoes nothing.
package published

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/internal/auth/certs"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
)

// A client sends DigestKey with a unary call, and the node adds BatchKey to its trailers if it has another digest.
const (
	DigestKey = "realmlog-revocations-digest"
	BatchKey  = "realmlog-revocations-bin"
)

// defaultAuthority is the headquarters of a node whose certificate names none.
const defaultAuthority = "hq"

// Batch is an encoded directorypb.Batch of revocations. The zero value has none.
type Batch struct{ Encoded, Digest string }

// NewBatch computes the digest of encoded.
func NewBatch(encoded []byte) Batch {
	return Batch{Encoded: string(encoded), Digest: fmt.Sprintf("%.16x", sha256.Sum256(encoded))}
}

// record is one revocation whose signature matches the first certificate of signer.
type record struct {
	entry  *pb.Entry
	signer []*x509.Certificate
	// relay is the chain of the first node other than the signer that has sent the record while the signer was valid, or nil.
	relay []*x509.Certificate
}

// known has the records of this process by their path, which names the root of the signer and their content.
// So they stay in effect if the state directory is not writable.
var known sync.Map

// lists has, by the fingerprint of a root, the certs.Revocations of the last CheckPath, which precedes each Save.
var lists sync.Map

func decodeRecord(encoded *pb.Record, signers []*pb.Signer) (decoded record, err error) {
	decoded.entry = new(pb.Entry)
	if proto.Unmarshal(encoded.Entry, decoded.entry) != nil || decoded.entry.GetRevocation() == nil || uint64(encoded.SignerIndex) >= uint64(len(signers)) {
		return decoded, errors.New("the record is not a revocation")
	}
	if decoded.signer, err = x509.ParseCertificates(slices.Concat(signers[encoded.SignerIndex].Certificates...)); err != nil || len(decoded.signer) == 0 {
		return decoded, errors.New("the record has no valid signer")
	}
	return decoded, decoded.signer[0].CheckSignature(x509.ECDSAWithSHA256, pb.FormatSignedMessage(encoded.Entry, encoded.SigningTime), encoded.Signature)
}

// findIssuer returns the intermediate of a verified path, or nil.
func findIssuer(path []*x509.Certificate) *x509.Certificate {
	if subject, _ := certs.ParseSubject(path[1]); subject.Kind == certs.KindIssuer {
		return path[1]
	}
	return nil
}

// isSignedFor reports whether a valid node of the headquarters of the node with the verified path has signed r.
func (r record) isSignedFor(path []*x509.Certificate, roots certs.Roots, list certs.Revocations) bool {
	signerPath, err := roots.Verify(r.signer, list.CheckCertificate)
	if err != nil || findIssuer(signerPath) != nil {
		return false
	}
	authorities := []string{defaultAuthority}
	if issuer := findIssuer(path); issuer != nil {
		authorities = issuer.ExcludedURIDomains
	}
	signer, _ := certs.ParseSubject(r.signer[0])
	return signer.Kind == certs.KindNode && slices.Contains(authorities, signer.Realm)
}

// isInEffect reports whether r applies to the node with the verified path, although list may revoke its signer.
func (r record) isInEffect(path []*x509.Certificate, roots certs.Roots, list certs.Revocations) bool {
	if r.relay != nil {
		if _, err := roots.Verify(r.relay, list.CheckCertificate); err == nil {
			list = nil
		}
	}
	return r.isSignedFor(path, roots, list)
}

// isRelayedBy compares only names, because a node of headquarters has a certificate for each of two realms.
func (r record) isRelayedBy(sender *x509.Certificate) bool {
	signer, _ := certs.ParseSubject(r.signer[0])
	subject, _ := certs.ParseSubject(sender)
	return subject.Kind == certs.KindNode && subject.Name != signer.Name
}

func (r record) covers(certificate *x509.Certificate) bool {
	subject, _ := certs.ParseSubject(certificate)
	switch revocation := r.entry.GetRevocation(); {
	case revocation.Realm != subject.Realm || revocation.Name != "" && revocation.Name != subject.Name:
		return false
	case revocation.Serial != "":
		return revocation.Serial == certificate.SerialNumber.Text(16)
	}
	return certs.ParseIssueTime(certificate).UnixNano() <= r.entry.Version
}

// locateDirectory returns a relative path with an error, which is still a key of known.
func locateDirectory(root *x509.Certificate) (string, error) {
	directory, err := certs.LocateStateDirectory()
	return filepath.Join(directory, "published", certs.ComputeFingerprint(root)), err
}

// Save puts the authentic records of batch into effect. The parameter chain is that of the node that has sent them, and root has signed it.
// An error means that a later process will not have them.
func Save(batch Batch, chain []*x509.Certificate, root *x509.Certificate) (failure error) {
	roots, decoded := certs.Roots{root}, new(pb.Batch)
	path, err := roots.Verify(chain, certs.Revocations{}.CheckCertificate)
	if err != nil || proto.Unmarshal([]byte(batch.Encoded), decoded) != nil {
		return nil // The node is not one of a fleet.
	}
	directory, directoryErr := locateDirectory(root)
	for _, encoded := range decoded.Records {
		file := filepath.Join(directory, fmt.Sprintf("%.16x.pb", sha256.Sum256(pb.FormatSignedMessage(encoded.Entry, encoded.SigningTime))))
		if saved, isKnown := known.Load(file); isKnown && (saved.(record).relay != nil || !saved.(record).isRelayedBy(chain[0])) {
			continue
		}
		received, err := decodeRecord(encoded, decoded.Signers)
		if err != nil || !received.isSignedFor(path, roots, nil) {
			continue
		}
		// The thief of a revoked signer may also have the key of a valid node.
		list, hasList := lists.Load(certs.ComputeFingerprint(root))
		if hasList && received.isRelayedBy(chain[0]) && received.isSignedFor(path, roots, list.(certs.Revocations)) {
			received.relay = chain
		}
		known.Store(file, received)
		if directoryErr == nil {
			failure = errors.Join(failure, writeRecord(file, encoded, received.signer, received.relay))
		}
	}
	return errors.Join(failure, directoryErr)
}

// writeRecord stores chains as the signers of a batch: that of the signer, and then that of the relay.
func writeRecord(file string, encoded *pb.Record, chains ...[]*x509.Certificate) error {
	signers := make([]*pb.Signer, len(chains))
	for index, chain := range chains {
		signers[index] = new(pb.Signer)
		for _, certificate := range chain {
			signers[index].Certificates = append(signers[index].Certificates, certificate.Raw)
		}
	}
	single := &pb.Record{Entry: encoded.Entry, SigningTime: encoded.SigningTime, Signature: encoded.Signature}
	content, err := proto.Marshal(&pb.Batch{Signers: signers, Records: []*pb.Record{single}})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	return certs.WriteStateFile(file, content)
}

// loadRecords adds what other processes have saved. It skips a damaged file, which the next Save replaces.
func loadRecords(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		file, saved := filepath.Join(directory, entry.Name()), new(pb.Batch)
		if _, isKnown := known.Load(file); isKnown || filepath.Ext(file) != ".pb" {
			continue
		}
		if content, err := os.ReadFile(file); err == nil && proto.Unmarshal(content, saved) == nil && len(saved.Records) == 1 {
			if loaded, err := decodeRecord(saved.Records[0], saved.Signers); err == nil {
				if len(saved.Signers) > 1 {
					loaded.relay, _ = x509.ParseCertificates(slices.Concat(saved.Signers[1].Certificates...)) // A damaged chain is nil.
				}
				known.Store(file, loaded)
			}
		}
	}
}

// CheckPath returns an error if a saved record covers a certificate of the verified path. A record
// whose signer and relay are in list has no effect, so the CA's list undoes what a stolen node of headquarters has signed.
func CheckPath(path []*x509.Certificate, roots certs.Roots, list certs.Revocations) error {
	for _, root := range roots {
		lists.Store(certs.ComputeFingerprint(root), list)
		if directory, err := locateDirectory(root); err == nil {
			loadRecords(directory)
		}
	}
	for _, value := range known.Range {
		saved := value.(record)
		if index := slices.IndexFunc(path, saved.covers); index >= 0 && saved.isInEffect(path, roots, list) {
			return certs.NewRevokedError(path[index])
		}
	}
	return nil
}
