// Package certs issues, lists and revokes the certificates of a fleet.
package certs

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

// Kind says what a certificate may be used for.
type Kind string

// Kinds of certificate.
const (
	KindNode   Kind = "node"
	KindClient Kind = "client"
	// KindIssuer is that of an Intermediate. It authenticates no connection.
	KindIssuer Kind = "issuer"
)

const (
	uriScheme = "realmlog"
	// issueTimeParameter is in the query of the URI, because NotBefore is always 1970.
	issueTimeParameter = "issued"
	userIDParameter    = "user"
	grantParameter     = "grant"
)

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
	if s.Kind != KindNode && s.Kind != KindClient && s.Kind != KindIssuer {
		return fmt.Errorf("certificate kind %q is not %s, %s or %s", s.Kind, KindNode, KindClient, KindIssuer)
	}
	if err := api.ValidateRealm(s.Realm); err != nil {
		return err
	}
	return ValidateName(s.Name)
}

func (s Subject) formatURI(issueTime time.Time, userID string, grants []string) *url.URL {
	query := url.Values{issueTimeParameter: {strconv.FormatInt(issueTime.UnixNano(), 10)}, grantParameter: grants}
	if userID != "" {
		query.Set(userIDParameter, userID)
	}
	return &url.URL{Scheme: uriScheme, Host: s.Realm, Path: "/" + string(s.Kind) + "/" + s.Name, RawQuery: query.Encode()}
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

// ParseIssueTime returns when certificate was issued, or the start of 1970 if it does not say.
func ParseIssueTime(certificate *x509.Certificate) time.Time {
	nanoseconds, _ := strconv.ParseInt(readParameters(certificate).Get(issueTimeParameter), 10, 64)
	return time.Unix(0, nanoseconds)
}

// ParseUserID returns the user to which Issuer.IssueForUser has bound certificate, or "".
func ParseUserID(certificate *x509.Certificate) string {
	return readParameters(certificate).Get(userIDParameter)
}

// ParseGrants returns the grants of an enrolled worker or of its jobs. Other certificates have none.
func ParseGrants(certificate *x509.Certificate) []string {
	return readParameters(certificate)[grantParameter]
}

func readParameters(certificate *x509.Certificate) url.Values {
	for _, uri := range certificate.URIs {
		if uri.Scheme == uriScheme {
			return uri.Query()
		}
	}
	return nil
}
