package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"net/url"
	"regexp"
	"time"
)

var dnsNamePattern = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// Leaf is the content of a node's or client's certificate.
type Leaf struct {
	Subject
	// Hosts are the DNS names and IP addresses at which clients reach a node.
	Hosts []string
	// UserID binds a client's certificate to a user entry. With Grants it needs none.
	UserID string
	Grants []string
	// IssueTime is what a revocation by name is compared with.
	IssueTime time.Time
}

// ParseLeaf returns the content of certificate. It does not verify the certificate.
func ParseLeaf(certificate *x509.Certificate) (Leaf, error) {
	subject, err := ParseSubject(certificate)
	leaf := Leaf{Subject: subject, UserID: ParseUserID(certificate), Grants: ParseGrants(certificate), IssueTime: ParseIssueTime(certificate)}
	for _, address := range certificate.IPAddresses {
		leaf.Hosts = append(leaf.Hosts, address.String())
	}
	leaf.Hosts = append(leaf.Hosts, certificate.DNSNames...)
	return leaf, err
}

// NewUnsigned returns a certificate that has what a revocation check reads. The serial number is hexadecimal.
func (l Leaf) NewUnsigned(serial string) *x509.Certificate {
	serialNumber := new(big.Int)
	_, _ = serialNumber.SetString(serial, 16) // An invalid one matches no revocation.
	return &x509.Certificate{SerialNumber: serialNumber, URIs: []*url.URL{l.formatURI(l.IssueTime, "", nil)}}
}

func (l Leaf) newTemplate() (*x509.Certificate, error) {
	if err := l.validate(); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: l.Name, OrganizationalUnit: []string{l.Realm}},
		URIs:        []*url.URL{l.formatURI(l.IssueTime, l.UserID, l.Grants)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if l.Kind == KindNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range l.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if dnsNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf("host %q must be a DNS name or an IP address, without a port", host)
		}
	}
	return template, nil
}

// GenerateKey returns a new key of the type that all certificates have.
func GenerateKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// MatchesKey reports whether certificate has the public key of key.
func MatchesKey(certificate *x509.Certificate, key crypto.Signer) bool {
	public, isComparable := key.Public().(interface{ Equal(crypto.PublicKey) bool })
	return isComparable && public.Equal(certificate.PublicKey)
}

// signCertificate ends the validity of template no later than that of parent.
func signCertificate(template *x509.Certificate, publicKey crypto.PublicKey, parent *x509.Certificate, parentKey crypto.Signer) (*x509.Certificate, error) {
	// A board without a clock battery boots in 1970 and cannot set its clock while its site is cut off.
	template.NotBefore = time.Unix(0, 0)
	if template.NotAfter.After(parent.NotAfter) {
		template.NotAfter = parent.NotAfter
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, parentKey)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}
