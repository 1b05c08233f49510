// Package httpapi serves the HTTP API.
package httpapi

import (
	"cmp"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/service"
)

// Config has what a handler serves.
type Config struct {
	Backend service.Backend
	// Scheduler admits the encoding of Arrow batches.
	Scheduler *background.Scheduler
	// Admission, Builds, Chunks, Maintenance, Administration and Enrollment are optional.
	Admission      service.Admission
	Builds         api.Builds
	Chunks         api.ChunkReader
	Maintenance    api.Maintenance
	Administration api.Administration
	Enrollment     api.Enrollment
	// Routes are further handlers, such as metrics, by http.ServeMux pattern.
	Routes map[string]http.Handler
}

// handlerFunc writes a response or returns the error to answer with.
type handlerFunc func(http.ResponseWriter, *http.Request) error

// methods has the handlers of one path by HTTP method.
type methods map[string]handlerFunc

func (m methods) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	method := request.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	handle, found := m[method]
	if !found {
		allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
		writer.Header().Set("Allow", allowed)
		writeErrorWithStatus(writer, http.StatusMethodNotAllowed, api.Errorf(api.CodeInvalidArgument, "method %.20q is not allowed; use %s", method, allowed))
		return
	}
	if err := handle(writer, request); err != nil {
		WriteError(writer, request, err)
	}
}

type handler struct {
	backend   service.Backend
	scheduler *background.Scheduler
	admission service.Admission
	mux       *http.ServeMux
}

// NewHandler returns the handler of a node's HTTP port. It must not be mounted
// on an http.ServeMux, which would redirect stream names that contain "//" or "..".
func NewHandler(config Config) http.Handler {
	h := &handler{
		backend: config.Backend, scheduler: config.Scheduler, admission: config.Admission, mux: http.NewServeMux(),
	}
	routes := map[string]http.Handler{
		"/":                     http.HandlerFunc(serveNotFound),
		"/v1/":                  http.HandlerFunc(serveNotFound),
		"/healthz":              methods{http.MethodGet: serveLiveness},
		"/readyz":               methods{http.MethodGet: h.serveReadiness},
		"/v1/status":            methods{http.MethodGet: h.serveStatus},
		"/v1/append":            methods{http.MethodPost: h.withAdmission(h.appendToStreams)},
		"/v1/events":            methods{http.MethodGet: chargeReads(h.readEvents), http.MethodPost: chargeReads(h.withBody(h.readEventsAfterToken))},
		"/v1/latest":            methods{http.MethodGet: chargeReads(h.readLatest)},
		"/v1/streams":           methods{http.MethodGet: chargeReads(h.listStreams)},
		"/v1/streams/{name...}": methods{http.MethodGet: chargeReads(h.readStream), http.MethodPost: h.withAdmission(h.appendToStream)},
	}
	maps.Copy(routes, h.listGroupRoutes())
	if config.Maintenance != nil {
		maps.Copy(routes, h.listMaintenanceRoutes(config.Maintenance))
	}
	if config.Enrollment != nil {
		maps.Copy(routes, h.listEnrollmentRoutes(config.Enrollment))
	}
	if config.Administration != nil {
		maps.Copy(routes, h.listAdministrationRoutes(config.Administration))
	}
	if config.Builds != nil {
		maps.Copy(routes, h.listBuildRoutes(config.Builds, config.Chunks))
	}
	maps.Copy(routes, config.Routes)
	for pattern, route := range routes {
		h.mux.Handle(pattern, route)
	}
	return h
}

// namePrefixes are the paths whose remainder is a name, not a path to normalize.
var namePrefixes = []string{"/v1/streams/", "/v1/partitions/", "/v1/outputs/"}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	for _, prefix := range namePrefixes {
		if name, found := strings.CutPrefix(request.URL.Path, prefix); found {
			// The mux leaves a single escaped segment as it is.
			location := *request.URL
			location.RawPath = prefix + strings.ReplaceAll(url.PathEscape(name), ".", "%2E")
			request = request.WithContext(request.Context())
			request.URL = &location
		}
	}
	// The mux would answer with an empty redirect, which curl does not follow and reports as success.
	if strings.Contains(cmp.Or(request.URL.RawPath, request.URL.Path), "//") {
		serveNotFound(writer, request)
		return
	}
	// Health checks and metrics stay available while the budget is full.
	if strings.HasPrefix(request.URL.Path, "/v1/") {
		admission, err := findClient(request).AdmitCall()
		if err != nil {
			WriteError(writer, request, err)
			return
		}
		defer admission.Release()
	}
	h.mux.ServeHTTP(writer, request)
}

// findClient returns nil if the listener of request has no budget.
func findClient(request *http.Request) *budget.Client {
	localAddress, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return budget.FindClient(localAddress)
}

func serveNotFound(writer http.ResponseWriter, request *http.Request) {
	WriteError(writer, request, api.Errorf(api.CodeNotFound, "path %.255q is not part of the API", request.URL.Path))
}

func serveLiveness(writer http.ResponseWriter, _ *http.Request) error {
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = io.WriteString(writer, "ok\n")
	return nil
}

func (h *handler) serveReadiness(writer http.ResponseWriter, request *http.Request) error {
	status, err := h.backend.BriefStatus(request.Context())
	if err != nil {
		return err
	}
	if !status.CanServe() {
		return api.Errorf(api.CodeUnavailable, "the node is not ready (state %s, leader %q): %s", status.State, status.Leader, status.Detail)
	}
	return serveLiveness(writer, request)
}

func (h *handler) serveStatus(writer http.ResponseWriter, request *http.Request) error {
	parameters := parseQuery(request)
	selection := api.StatusRequest{
		Brief: parameters.takeBool("brief"), Realms: parameters.takeList("realm"), After: parameters.takeText("after"),
		Limit: int(min(parameters.takeNumber("limit", 0), math.MaxInt32)), Health: api.HealthDetail(parameters.takeText("health")),
	}
	// Other parameters are ignored, such as those with which a monitor bypasses caches.
	if parameters.err != nil {
		return parameters.err
	}
	status, err := h.backend.ReadStatus(request.Context(), selection)
	return writeResult(writer, status, err)
}
