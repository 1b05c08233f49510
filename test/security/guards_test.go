package security_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/test/harness"
)

func TestCountOfHTTPHeaderFieldsIsLimitedBeforeAuthentication(t *testing.T) {
	f := startFleet(t, harness.Options{})
	httpClient, node := f.loadCredentials(login.Identity{}).NewHTTPClient(&http.Transport{}), f.Realm("hq").Nodes[0]
	defer httpClient.CloseIdleConnections()
	sendRequest := func(url string, fieldCount int) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, strings.NewReader(strings.Repeat("\n", 20_000)))
		require.NoError(t, err)
		for number := range fieldCount {
			request.Header.Set(fmt.Sprint("X", number), "")
		}
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	// Neither the lines of a body nor those of earlier requests on the connection count.
	for range 3 {
		require.Equal(t, http.StatusOK, sendRequest(node.URL("/healthz"), 150))
	}

	config := &tls.Config{InsecureSkipVerify: true} //nolint:gosec // The test sends no credentials.
	conn, err := tls.Dial("tcp", strings.TrimPrefix(node.URL(""), "https://"), config)
	require.NoError(t, err)
	defer conn.Close()
	require.Contains(t, exchangeText(t, conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n"+strings.Repeat("a:\r\n", 500)), "400 Bad Request")
	plain, err := net.Dial("tcp", conn.RemoteAddr().String())
	require.NoError(t, err)
	defer plain.Close()
	require.Contains(t, exchangeText(t, plain, "GET /healthz HTTP/1.1\r\n\r\n"), "HTTPS")
}

// exchangeText returns what the server sends until it closes conn, which it must do before its header timeout.
func exchangeText(t *testing.T, conn net.Conn, request string) string {
	require.NoError(t, conn.SetDeadline(time.Now().Add(25*time.Second)))
	_, err := io.WriteString(conn, request)
	require.NoError(t, err)
	response, err := io.ReadAll(conn)
	require.NoError(t, err)
	return string(response)
}

func TestRevocationCoversACertificateThatTheRestoredCALacks(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"hq", "hq/dashboard"} {
		directory, restored := filepath.Join(t.TempDir(), "certs"), t.TempDir()
		issueCertificate := func(directory, realm, user string) (path string) {
			runCommand(t, "cert", "client", user, "--realm", realm, "--dir", directory)
			return filepath.Join(directory, realm, "client-"+user+".crt")
		}
		isRevoked := func(path string) bool {
			ca, err := certs.ReadCertificate(filepath.Join(restored, certs.CAFileName))
			require.NoError(t, err)
			revocations, err := certs.ReadRevocations(filepath.Join(restored, certs.RevocationsFileName), ca)
			require.NoError(t, err)
			certificate, err := certs.ReadCertificate(path)
			require.NoError(t, err)
			return revocations.CheckCertificate(certificate) != nil
		}
		runCommand(t, "cert", "ca", "--dir", directory)
		issueCertificate(directory, "hq", "dashboard")
		require.NoError(t, os.CopyFS(restored, os.DirFS(directory)))
		renewed, otherUser, otherRealm := issueCertificate(directory, "hq", "dashboard"), issueCertificate(directory, "hq", "other"), issueCertificate(directory, "site-01", "dashboard")

		runCommand(t, "cert", "revoke", name, "--yes", "--dir", restored)
		require.True(t, isRevoked(renewed), name)
		require.Equal(t, name == "hq", isRevoked(otherUser))
		require.False(t, isRevoked(otherRealm))
		require.False(t, isRevoked(issueCertificate(restored, "hq", "dashboard")), "a later certificate is revoked")
	}
}
