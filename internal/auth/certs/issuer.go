package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// Names within a certificate directory.
const (
	CAFileName          = "ca.crt"
	RevocationsFileName = "revoked.crl"
	caKeyFileName       = "ca.key"
	// issuedDirectoryName keeps every certificate, so that Revoke also covers replaced ones.
	issuedDirectoryName = "issued"
)

const (
	// DefaultValidity is the lifetime of a node or client certificate.
	DefaultValidity = 5 * 365 * 24 * time.Hour
	caValidity      = 4 * DefaultValidity
)

var dnsNamePattern = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// Files are the paths of a certificate and its private key.
type Files struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// Issuer is a certificate authority (CA) whose files are in one directory.
type Issuer struct {
	directory   string
	certificate *x509.Certificate
	key         crypto.Signer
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
	issuer := &Issuer{directory: directory}
	certificate, key, err := issuer.signNewKey(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "realmlog CA"},
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, caValidity)
	if err != nil {
		return nil, err
	}
	issuer.certificate, issuer.key = certificate, key
	if err := issuer.writeRevocations(big.NewInt(1), nil); err != nil {
		return nil, err
	}
	return issuer, writeKeyPair(files, certificate.Raw, key)
}

// OpenIssuer loads the CA in directory.
func OpenIssuer(directory string) (*Issuer, error) {
	files := locateCAFiles(directory)
	pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, fmt.Errorf("load the CA (`realmlog cert ca` creates one): %w", err)
	}
	return &Issuer{directory: directory, certificate: pair.Leaf, key: pair.PrivateKey.(crypto.Signer)}, nil
}

// Issue writes a new key and certificate for subject, and replaces earlier files.
// The parameter hosts lists the DNS names and IP addresses at which clients reach a node.
func (i *Issuer) Issue(subject Subject, hosts []string, validity time.Duration) (Files, error) {
	if err := subject.validate(); err != nil {
		return Files{}, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: subject.Name, OrganizationalUnit: []string{subject.Realm}},
		URIs:        []*url.URL{subject.formatURI(i.selectIssueTime(subject))},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if subject.Kind == KindNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if dnsNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return Files{}, fmt.Errorf("host %q must be a DNS name or an IP address, without a port", host)
		}
	}
	certificate, key, err := i.signNewKey(template, validity)
	if err != nil {
		return Files{}, err
	}
	recordPath := filepath.Join(i.directory, issuedDirectoryName, formatSerial(certificate.SerialNumber)+".crt")
	if err := writePEM(recordPath, certificateBlock, certificate.Raw); err != nil {
		return Files{}, err
	}
	stem := filepath.Join(i.directory, subject.Realm, string(subject.Kind)+"-"+subject.Name)
	if err := os.MkdirAll(filepath.Dir(stem), 0o755); err != nil {
		return Files{}, err
	}
	files := Files{Certificate: stem + ".crt", Key: stem + ".key"}
	return files, writeKeyPair(files, certificate.Raw, key)
}

// selectIssueTime keeps a clock that was set back from issuing a certificate that a name revocation covers.
func (i *Issuer) selectIssueTime(subject Subject) time.Time {
	// An unreadable list does not prevent a renewal. List and Revoke report it.
	revocations, _ := ReadRevocations(i.revocationsPath(), i.certificate)
	if revokedAt := revocations.findRevocationTime(subject); !time.Now().After(revokedAt) {
		return revokedAt.Add(time.Nanosecond)
	}
	return time.Now()
}

// signNewKey generates a key and its certificate, self-signed if the issuer has no key yet.
func (i *Issuer) signNewKey(template *x509.Certificate, validity time.Duration) (*x509.Certificate, crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	// A board without a clock battery boots in 1970 and cannot set its clock while its site is cut off.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().Add(validity)
	parent, signer := i.certificate, i.key
	if signer == nil {
		parent, signer = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	return certificate, key, err
}
