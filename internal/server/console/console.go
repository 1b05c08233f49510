// Package console serves the web console. Its JavaScript modules are
// embedded as they are, and call the HTTP API with the browser's credentials.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"net/url"
	"path"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/httpapi"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the node's own files. With Trusted Types and
// no policy, the browser also refuses every call that parses a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// queryTimeout is below the timeout of the browser's requests.
const queryTimeout = 20 * time.Second

// Config has what the console reads. Store and Builds must authorize each call by its context.
type Config struct {
	Realm string
	// RequiresCredentials is false on a node without authentication, which permits every action.
	RequiresCredentials bool
	Store               api.Store
	Builds              api.Builds
	// ReadLocalHealth returns the health of the local realm.
	ReadLocalHealth func(context.Context) api.RealmHealth
}

// ListRoutes returns the console's handlers by http.ServeMux pattern. None of them changes anything.
func ListRoutes(config Config) map[string]http.Handler {
	return map[string]http.Handler{
		"GET /{$}": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			serveAsset(writer, request, "index.html")
		}),
		"GET /console/{name...}": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			serveAsset(writer, request, request.PathValue("name"))
		}),
		"GET /console/grid":        serveQuery(config.readGrid),
		"GET /console/blocked":     serveQuery(config.listBlockedWants),
		"GET /console/realms":      serveQuery(config.readOverview),
		"GET /console/realm_names": serveQuery(config.listRealmNames),
		"GET /console/permissions": serveQuery(func(ctx context.Context, parameters url.Values) (access.Actions, error) {
			if !config.RequiresCredentials {
				return access.Actions{Want: true, Backfill: true, Taint: true, CancelRun: true, DrainWorker: true}, nil
			}
			return access.ListActions(ctx, config.Realm, parameters.Get("realm")), nil
		}),
	}
}

func serveQuery[Result any](read func(context.Context, url.Values) (Result, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), queryTimeout)
		defer cancel()
		result, err := read(ctx, request.URL.Query())
		if err != nil {
			httpapi.WriteError(writer, request, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(result)
	}
}

func serveAsset(writer http.ResponseWriter, request *http.Request, name string) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Referrer-Policy", "no-referrer")
	// Cached modules of an older release must not be combined with new ones.
	writer.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, assets, path.Join("assets", name))
}
