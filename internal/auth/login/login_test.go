package login

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/certs"
)

func TestSecretIgnoresByteOrderMarkAndLineEnds(t *testing.T) {
	for _, content := range []string{"pä ss", "pä ss\n", "\ufeffpä ss\r\n\r\n"} {
		secret, err := ParseSecret("file", []byte(content))
		require.NoError(t, err)
		require.Equal(t, "pä ss", secret)
	}
	for _, content := range []string{"", "\n", "first\nsecond", "p\xe4ss", "\xff\xfep\x00"} {
		_, err := ParseSecret("file", []byte(content))
		require.EqualError(t, err, "file must have exactly one line of UTF-8 text")
	}
}

func TestAmbiguousOrIncompleteIdentityIsRefused(t *testing.T) {
	for expected, identity := range map[string]Identity{
		"only one of":   {Token: "token", Certificate: "a.crt"},
		"--user must":   {Password: "password"},
		"--key must":    {Key: "a.key"},
		"only over TLS": {Token: "token"},
	} {
		_, err := Load(Settings{Identity: identity})
		require.ErrorContains(t, err, expected)
	}
}

func TestTokenIsNotSentToARevokedNode(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	directory := t.TempDir()
	issuer, err := certs.CreateIssuer(directory)
	require.NoError(t, err)
	files, err := issuer.Issue(certs.Subject{Realm: "hq", Kind: certs.KindNode, Name: "hq-1"}, []string{"127.0.0.1"}, time.Hour)
	require.NoError(t, err)
	keyPair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	var requestCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{keyPair}}
	server.StartTLS()
	defer server.Close()
	settings := Settings{CA: filepath.Join(directory, certs.CAFileName), Identity: Identity{Token: "token"}}
	credentials, err := Load(settings)
	require.NoError(t, err)
	sendRequest := func() error {
		response, err := credentials.NewHTTPClient(&http.Transport{DisableKeepAlives: true}).Get(server.URL)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, sendRequest())

	records, err := issuer.List()
	require.NoError(t, err)
	olderList, err := os.ReadFile(certs.LocateRevocations(settings.CA))
	require.NoError(t, err)
	require.NoError(t, issuer.Revoke(records))
	require.ErrorContains(t, sendRequest(), "is revoked")
	require.NoError(t, os.WriteFile(certs.LocateRevocations(settings.CA), olderList, 0o600))
	require.ErrorContains(t, sendRequest(), "is revoked")
	credentials, err = Load(settings)
	require.NoError(t, err)
	require.ErrorContains(t, sendRequest(), "is revoked", "a later process")
	require.EqualValues(t, 1, requestCount.Load())

	require.NoError(t, os.Remove(filepath.Join(directory, certs.RevocationsFileName)))
	_, err = Load(settings)
	require.ErrorContains(t, err, certs.RevocationsFileName)
}
