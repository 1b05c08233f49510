// Package httpguard keeps web pages of other origins away from an HTTP API.
package httpguard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// Protect returns a handler that answers permission_denied to cross-origin
// browser requests and to foreign Host headers, and passes the rest to next.
//
// A Host header is accepted if it is an IP address, localhost or one of
// allowedHosts, each of which may have a port. Any other name may belong to a
// page that has pointed its own DNS record at this server, and whose requests
// the browser therefore treats as same-origin.
func Protect(next http.Handler, allowedHosts ...string) http.Handler {
	return ProtectNames(next, func(string) bool { return false }, allowedHosts...)
}

// ProtectNames is Protect for a server whose names change: it also accepts those for which isOwnName is true.
func ProtectNames(next http.Handler, isOwnName func(string) bool, allowedHosts ...string) http.Handler {
	allowedNames := []string{"localhost"}
	for _, host := range allowedHosts {
		allowedNames = append(allowedNames, extractHostName(host))
	}
	protection := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := extractHostName(request.Host)
		if _, err := netip.ParseAddr(name); err != nil && !slices.Contains(allowedNames, name) && !isOwnName(name) {
			writeRefusal(writer, fmt.Sprintf("Host header %.255q is not a name of this server; use its IP address or configured name", request.Host))
			return
		}
		if isCrossOrigin(protection, request) {
			writeRefusal(writer, fmt.Sprintf("cross-origin request from origin %.255q is not allowed", request.Header.Get("Origin")))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// isCrossOrigin also covers reads by scripts, which protection alone allows.
// Following a link sends no Origin header and stays allowed.
func isCrossOrigin(protection *http.CrossOriginProtection, request *http.Request) bool {
	if request.Header.Get("Origin") != "" {
		request = request.WithContext(request.Context())
		request.Method = http.MethodPost
	}
	return protection.Check(request) != nil
}

func extractHostName(host string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
}

func writeRefusal(writer http.ResponseWriter, message string) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(http.StatusForbidden)
	_ = json.NewEncoder(writer).Encode(map[string]api.Error{"error": {Code: api.CodePermissionDenied, Message: message}})
}
