// Package login loads a client's credentials from files and environment variables.
package login

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	textencoding "golang.org/x/text/encoding/unicode"

	"github.com/kolvana/realmlog/client"
)

// Identity says how a client authenticates: with a certificate, a token, or a user name and password.
type Identity struct {
	// Key defaults to the path Certificate with the extension .key.
	Certificate, Key string
	// KeyPEM takes the place of the file Key.
	KeyPEM                       string
	Token, TokenFile             string
	User, Password, PasswordFile string
}

// Settings locate the credentials of a client. The zero value selects a plain connection.
type Settings struct {
	// CA is the path of the certificate that signed those of the nodes. Its revocation list must be beside it.
	CA string
	// NodeRealm is client.TLSFiles.NodeRealm.
	NodeRealm string
	Identity
}

// MapVariables returns the fields of s by the name of their environment variable.
func (s *Settings) MapVariables() map[string]*string {
	return map[string]*string{
		"REALMLOG_CA": &s.CA, "REALMLOG_NODE_REALM": &s.NodeRealm, "REALMLOG_CERT": &s.Certificate, "REALMLOG_KEY": &s.Key,
		"REALMLOG_TOKEN": &s.Token, "REALMLOG_TOKEN_FILE": &s.TokenFile,
		"REALMLOG_USER": &s.User, "REALMLOG_PASSWORD": &s.Password, "REALMLOG_PASSWORD_FILE": &s.PasswordFile,
	}
}

// ReadEnvironment returns the settings in the environment of the process.
func ReadEnvironment() (settings Settings) {
	for name, field := range settings.MapVariables() {
		*field = os.Getenv(name)
	}
	return settings
}

// ResolveKey returns the path of the private key of Certificate.
func (i Identity) ResolveKey() string {
	return cmp.Or(i.Key, strings.TrimSuffix(i.Certificate, filepath.Ext(i.Certificate))+".key")
}

func (s *Settings) validate() error {
	methodCount := 0
	for _, value := range []string{s.Certificate, s.Token, s.TokenFile, s.Password, s.PasswordFile} {
		if value != "" {
			methodCount++
		}
	}
	switch {
	case methodCount > 1:
		return errors.New("give only one of --cert, --token-file, --password-file, REALMLOG_TOKEN and REALMLOG_PASSWORD")
	case (s.User == "") != (s.Password == "" && s.PasswordFile == ""):
		return errors.New("--user must be combined with --password-file or REALMLOG_PASSWORD")
	case s.Key != "" && s.Certificate == "":
		return errors.New("--key must be combined with --cert")
	case s.NodeRealm != "" && s.CA == "":
		return errors.New("--node-realm is checked only over TLS; pass --ca or set REALMLOG_CA")
	case methodCount > 0 && s.CA == "":
		return errors.New("credentials are sent only over TLS; pass --ca or set REALMLOG_CA")
	}
	return nil
}

// Credentials are loaded Settings. The zero value selects a plain connection.
type Credentials struct {
	tlsConfig             *tls.Config
	token, user, password string
}

// Load reads the files that settings name.
func Load(settings Settings) (loaded Credentials, err error) {
	if err := settings.validate(); err != nil || settings.CA == "" {
		return loaded, err
	}
	loaded.user = settings.User
	if loaded.token, err = resolveSecret(settings.Token, settings.TokenFile); err != nil {
		return loaded, err
	}
	if loaded.password, err = resolveSecret(settings.Password, settings.PasswordFile); err != nil {
		return loaded, err
	}
	files := client.TLSFiles{CA: settings.CA, Certificate: settings.Certificate, KeyPEM: settings.KeyPEM, NodeRealm: settings.NodeRealm}
	if files.Certificate != "" {
		files.Key = settings.ResolveKey()
	}
	loaded.tlsConfig, err = client.LoadTLS(files)
	return loaded, err
}

func resolveSecret(value, path string) (string, error) {
	if path == "" {
		return value, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return ParseSecret(path, content)
}

// ParseSecret returns the only line of content. Its error names source and never has the secret.
func ParseSecret(source string, content []byte) (string, error) {
	text, err := textencoding.UTF8BOM.NewDecoder().Bytes(content)
	secret := strings.Trim(string(text), "\r\n")
	if err != nil || secret == "" || strings.ContainsFunc(secret, unicode.IsControl) || strings.ContainsRune(secret, unicode.ReplacementChar) {
		return "", fmt.Errorf("%s must have exactly one line of UTF-8 text", source)
	}
	return secret, nil
}

// NewClient is client.New with the credentials.
func (c Credentials) NewClient(config client.Config) (*client.Client, error) {
	config.TLS, config.Token, config.Username, config.Password = c.tlsConfig, c.token, c.user, c.password
	return client.New(config)
}

// FormatBaseURL returns the URL of the HTTP port at address.
func (c Credentials) FormatBaseURL(address string) string {
	if c.tlsConfig == nil {
		return "http://" + address
	}
	return "https://" + address
}

// NewHTTPClient sets the TLS configuration of transport, and returns a client that sends the credentials over it.
func (c Credentials) NewHTTPClient(transport *http.Transport) *http.Client {
	transport.TLSClientConfig = c.tlsConfig
	return &http.Client{Transport: authorizingTransport{transport, c}}
}

type authorizingTransport struct {
	*http.Transport
	credentials Credentials
}

func (t authorizingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" {
		request = request.Clone(request.Context())
		t.credentials.setAuthorization(request)
	}
	return t.Transport.RoundTrip(request)
}

func (c Credentials) setAuthorization(request *http.Request) {
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	} else if c.user != "" {
		request.SetBasicAuth(c.user, c.password)
	}
}
