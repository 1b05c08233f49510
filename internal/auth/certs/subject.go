// Package certs issues, lists and revokes the certificates of a fleet.
package certs

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// Kind says what a certificate may be used for.
type Kind string

// Kinds of certificate.
const (
	KindNode   Kind = "node"
	KindClient Kind = "client"
)

const uriScheme = "realmlog"

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,126}$`)

// Subject is the holder of a certificate, stored as the URI realmlog://REALM/KIND/NAME.
// A client certificate is accepted only by the nodes of Realm.
type Subject struct {
	Realm string `json:"realm"`
	Kind  Kind   `json:"kind"`
	Name  string `json:"name"`
}

// ValidateName checks the name of a node or user, which is also used in file names.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %q must match %s", name, namePattern)
	}
	return nil
}

func (s Subject) validate() error {
	if s.Kind != KindNode && s.Kind != KindClient {
		return fmt.Errorf("certificate kind %q is neither %s nor %s", s.Kind, KindNode, KindClient)
	}
	if err := api.ValidateRealm(s.Realm); err != nil {
		return err
	}
	return ValidateName(s.Name)
}

func (s Subject) formatURI() *url.URL {
	return &url.URL{Scheme: uriScheme, Host: s.Realm, Path: "/" + string(s.Kind) + "/" + s.Name}
}

// ParseSubject returns the holder that certificate names. It does not verify the certificate.
func ParseSubject(certificate *x509.Certificate) (Subject, error) {
	for _, uri := range certificate.URIs {
		if uri.Scheme == uriScheme {
			kind, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
			subject := Subject{Realm: uri.Host, Kind: Kind(kind), Name: name}
			return subject, subject.validate()
		}
	}
	return Subject{}, fmt.Errorf("certificate %q has no URI of the form %s://REALM/KIND/NAME", certificate.Subject.CommonName, uriScheme)
}
