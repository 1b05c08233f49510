package access

import (
	"net/http"
	"strings"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/server/httpapi"
)

// AuthenticateHTTP passes authenticated requests to next, with their principal in
// the context. Health checks need no credentials, and /debug/ needs an admin.
func AuthenticateHTTP(authority *auth.Authority, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" || request.URL.Path == "/readyz" {
			next.ServeHTTP(writer, request)
			return
		}
		ctx, release, err := authority.Authenticate(request.Context(), auth.Credentials{Authorization: request.Header.Get("Authorization"), TLS: request.TLS})
		if err != nil {
			// A browser answers this challenge with its login dialog.
			writer.Header().Set("WWW-Authenticate", `Basic realm="realmlog", charset="UTF-8"`)
			httpapi.WriteError(writer, request, err)
			return
		}
		defer release()
		if strings.HasPrefix(request.URL.Path, "/debug/") {
			if err := requireAdmin(ctx); err != nil {
				httpapi.WriteError(writer, request, err)
				return
			}
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}
