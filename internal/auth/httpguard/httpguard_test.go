package httpguard_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/httpguard"
)

func TestProtect(t *testing.T) {
	cases := []struct {
		name, method, host, origin, fetchSite string
		isAllowed                             bool
	}{
		{"command-line client", "POST", "127.0.0.1:7400", "", "", true},
		{"IPv6 address", "POST", "[::1]:7400", "", "", true},
		{"localhost", "GET", "LocalHost:7400", "", "", true},
		{"configured name", "GET", "node.example.", "", "", true},
		{"own page", "POST", "localhost:7400", "http://localhost:7400", "same-origin", true},
		{"link from another page", "GET", "localhost:7400", "", "cross-site", true},
		{"foreign name", "GET", "other.example:7400", "", "same-origin", false},
		{"foreign name with an allowed prefix", "GET", "localhost.other.example", "", "", false},
		{"write from another site", "POST", "127.0.0.1:7400", "http://other.example", "cross-site", false},
		{"write from another port", "PUT", "localhost:7400", "http://localhost:3000", "", false},
		{"write from a sandboxed page", "POST", "localhost:7400", "null", "", false},
		{"read by another site's script", "GET", "127.0.0.1:7400", "http://other.example", "", false},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			isReached := false
			handler := httpguard.Protect(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { isReached = true }), "node.example:8080")
			request := httptest.NewRequest(testCase.method, "/", nil)
			request.Host = testCase.host
			request.Header.Set("Origin", testCase.origin)
			request.Header.Set("Sec-Fetch-Site", testCase.fetchSite)
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			require.Equal(t, testCase.isAllowed, isReached)
			if !testCase.isAllowed {
				require.Equal(t, http.StatusForbidden, response.Code)
				require.Contains(t, response.Body.String(), `"code":"permission_denied"`)
			}
		})
	}
}
