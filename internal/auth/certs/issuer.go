package certs

import (
	"crypto"
	"crypto/x509"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Names within a certificate directory.
const (
	CAFileName          = "ca.crt"
	RevocationsFileName = "revoked.crl"
	caKeyFileName       = "ca.key"
	crossFileName       = "ca-cross.crt"
	// issuedDirectoryName keeps every certificate, so that Revoke also covers replaced ones.
	issuedDirectoryName = "issued"
)

const (
	// DefaultValidity is the lifetime of a node or client certificate.
	DefaultValidity = 5 * 365 * 24 * time.Hour
	caValidity      = 4 * DefaultValidity
)

// Files are the paths of a certificate and its private key.
type Files struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// Issuer is a root certificate authority (CA) whose files are in one directory.
type Issuer struct {
	directory string
	// roots and keys are parallel. The first of each signs certificates, and all sign the revocation list.
	roots Roots
	keys  []crypto.Signer
	// crossChain is empty, except during a rotation. It then has the first root, signed by the second.
	crossChain []*x509.Certificate
}

func locateCAFiles(directory string) Files {
	return Files{Certificate: filepath.Join(directory, CAFileName), Key: filepath.Join(directory, caKeyFileName)}
}

// CreateIssuer creates a CA and an empty revocation list in directory. It never replaces a CA.
func CreateIssuer(directory string) (*Issuer, error) {
	files := locateCAFiles(directory)
	for _, path := range []string{files.Certificate, files.Key} {
		if _, err := os.Stat(path); err == nil {
			return nil, fmt.Errorf("%s already exists; a new CA would invalidate every issued certificate", path)
		}
	}
	if err := os.MkdirAll(filepath.Join(directory, issuedDirectoryName), 0o755); err != nil {
		return nil, err
	}
	root, key, err := createRoot("realmlog CA")
	if err != nil {
		return nil, err
	}
	issuer := &Issuer{directory: directory, roots: Roots{root}, keys: []crypto.Signer{key}}
	if err := issuer.writeRevocations(big.NewInt(1), nil); err != nil {
		return nil, err
	}
	return issuer, writeKeyPair(files, issuer.roots, key)
}

// OpenIssuer loads the CA in directory.
func OpenIssuer(directory string) (*Issuer, error) {
	issuer := &Issuer{directory: directory}
	if err := issuer.load(); err != nil {
		return nil, fmt.Errorf("load the CA (`realmlog cert ca` creates one): %w", err)
	}
	return issuer, nil
}

// load ignores a key without a root, which an interrupted rotation leaves.
func (i *Issuer) load() (err error) {
	files := locateCAFiles(i.directory)
	if i.roots, err = ReadRoots(files.Certificate); err != nil {
		return err
	}
	content, err := os.ReadFile(files.Key)
	if err != nil {
		return err
	}
	keys, err := ParseKeys(content)
	if err != nil {
		return fmt.Errorf("%s: %w", files.Key, err)
	}
	for _, root := range i.roots {
		index := slices.IndexFunc(keys, func(key crypto.Signer) bool { return MatchesKey(root, key) })
		if index < 0 {
			return fmt.Errorf("%s lacks the key of %q in %s", files.Key, root.Subject.CommonName, files.Certificate)
		}
		i.keys = append(i.keys, keys[index])
	}
	if i.IsRotating() {
		i.crossChain, err = ReadRoots(filepath.Join(i.directory, crossFileName))
	}
	return err
}

// Roots returns the content of the CA's certificate file.
func (i *Issuer) Roots() Roots { return i.roots }

// Issue writes a new key and certificate for subject, and replaces earlier files.
// The parameter hosts lists the DNS names and IP addresses at which clients reach a node.
func (i *Issuer) Issue(subject Subject, hosts []string, validity time.Duration) (Files, error) {
	return i.issueCertificate(subject, "", hosts, validity)
}

// IssueForUser is Issue for a client certificate that authenticates only the user with userID, unless that is empty.
func (i *Issuer) IssueForUser(subject Subject, userID string, validity time.Duration) (Files, error) {
	return i.issueCertificate(subject, userID, nil, validity)
}

func (i *Issuer) issueCertificate(subject Subject, userID string, hosts []string, validity time.Duration) (Files, error) {
	key, err := GenerateKey()
	if err != nil {
		return Files{}, err
	}
	template, err := Leaf{Subject: subject, Hosts: hosts, UserID: userID, IssueTime: i.selectIssueTime(subject)}.newTemplate()
	if err != nil {
		return Files{}, err
	}
	chain, err := i.signAndRecord(template, key.Public(), validity)
	if err != nil {
		return Files{}, err
	}
	stem := filepath.Join(i.directory, subject.Realm, string(subject.Kind)+"-"+subject.Name)
	if err := os.MkdirAll(filepath.Dir(stem), 0o755); err != nil {
		return Files{}, err
	}
	files := Files{Certificate: stem + ".crt", Key: stem + ".key"}
	return files, writeKeyPair(files, chain, key)
}

// signAndRecord returns the certificate, followed by crossChain.
func (i *Issuer) signAndRecord(template *x509.Certificate, publicKey crypto.PublicKey, validity time.Duration) ([]*x509.Certificate, error) {
	template.NotAfter = time.Now().Add(validity)
	certificate, err := signCertificate(template, publicKey, i.roots[0], i.keys[0])
	if err != nil {
		return nil, err
	}
	recordPath := filepath.Join(i.directory, issuedDirectoryName, formatSerial(certificate.SerialNumber)+".crt")
	return append([]*x509.Certificate{certificate}, i.crossChain...), WritePublicFile(recordPath, EncodeCertificates(certificate))
}

// selectIssueTime keeps a clock that was set back from issuing a certificate that a name revocation covers.
func (i *Issuer) selectIssueTime(subject Subject) time.Time {
	// An unreadable list does not prevent a renewal. List and Revoke report it.
	if revokedAt, _ := i.FindRevocationTime(subject); !time.Now().After(revokedAt) {
		return revokedAt.Add(time.Nanosecond)
	}
	return time.Now()
}
