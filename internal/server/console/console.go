// Package console serves the read-only web console. Its JavaScript modules are
// embedded as they are, and call the HTTP API with the browser's credentials.
package console

import (
	"embed"
	"net/http"
	"path"

	"github.com/kolvana/realmlog/api"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the node's own files. With Trusted Types and
// no policy, the browser also refuses every call that parses a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// ListRoutes returns the console's handlers by http.ServeMux pattern. The
// parameters store and builds must authorize each call by its context.
func ListRoutes(store api.Store, builds api.Builds) map[string]http.Handler {
	return map[string]http.Handler{
		"GET /{$}": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			serveAsset(writer, request, "index.html")
		}),
		"GET /console/{name...}": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			serveAsset(writer, request, request.PathValue("name"))
		}),
		"GET /console/grid": gridHandler{store: store, builds: builds},
	}
}

func serveAsset(writer http.ResponseWriter, request *http.Request, name string) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Referrer-Policy", "no-referrer")
	// Cached modules of an older release must not be combined with new ones.
	writer.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, assets, path.Join("assets", name))
}
