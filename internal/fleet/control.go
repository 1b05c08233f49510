package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/httpguard"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// DefaultControlAddress is where `realmlog dev` serves the control API by default.
const DefaultControlAddress = "127.0.0.1:7400"

const maxControlBodyBytes = 1 << 20

var controlStatusByCode = map[api.Code]int{
	api.CodeInvalidArgument:    http.StatusBadRequest,
	api.CodeNotFound:           http.StatusNotFound,
	api.CodeFailedPrecondition: http.StatusConflict,
	api.CodeTooLarge:           http.StatusRequestEntityTooLarge,
	api.CodeUnavailable:        http.StatusServiceUnavailable,
}

// ListenControl listens on address, which must be a loopback address because the control API has no authentication.
func ListenControl(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("control address %q must be HOST:PORT, such as %s: %w", address, DefaultControlAddress, err)
	}
	if !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("control address %q must be a loopback address, such as %s", address, DefaultControlAddress)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, fmt.Errorf("%w; stop the other fleet, or select another address with --control or REALMLOG_CONTROL", err)
	}
	return listener, nil
}

// NewControlHandler returns the HTTP control API of fleet.
func NewControlHandler(fleet *Fleet) http.Handler {
	mux := http.NewServeMux()
	for pattern, handler := range map[string]jsonHandler{
		"GET /v1/fleet":                      func(*http.Request) (any, error) { return fleet.Describe(), nil },
		"POST /v1/sites":                     func(request *http.Request) (any, error) { return postSite(fleet, request) },
		"GET /v1/links/{name}":               withTarget(fleet.FindLink, getLink),
		"PUT /v1/links/{name}":               withTarget(fleet.FindLink, putLink),
		"POST /v1/links/{name}/expire":       withTarget(fleet.FindLink, expireLink),
		"PUT /v1/peers/{name}":               withTarget(fleet.FindRealm, putPeers),
		"PUT /v1/disks/{name}":               withTarget(fleet.FindNode, putDisk),
		"PUT /v1/clocks/{name}":              withTarget(fleet.FindNode, putClock),
		"POST /v1/processes/{name}/{action}": withTarget(fleet.FindProcess, postProcessAction),
	} {
		mux.Handle(pattern, handler)
	}
	return httpguard.Protect(mux)
}

// jsonHandler answers with the JSON encoding of its result or error.
type jsonHandler func(request *http.Request) (any, error)

func (h jsonHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	request.Body = http.MaxBytesReader(writer, request.Body, maxControlBodyBytes)
	writer.Header().Set("Content-Type", "application/json")
	result, err := h(request)
	if err != nil {
		failure := api.AsError(err, api.CodeInternal)
		writer.WriteHeader(cmp.Or(controlStatusByCode[failure.Code], http.StatusInternalServerError))
		result = errorResponse{Error: failure}
	}
	_ = json.NewEncoder(writer).Encode(result)
}

// withTarget passes handle the object that the path's name refers to.
func withTarget[T any](find func(name string) (T, error), handle func(T, *http.Request) (any, error)) jsonHandler {
	return func(request *http.Request) (any, error) {
		target, err := find(request.PathValue("name"))
		if err != nil {
			return nil, err
		}
		return handle(target, request)
	}
}

func decodeBody[T any](request *http.Request) (body T, err error) {
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return body, api.Errorf(api.CodeTooLarge, "the request body exceeds %d bytes", maxControlBodyBytes)
	}
	if err != nil {
		return body, api.Errorf(api.CodeInvalidArgument, "the request body is not the expected JSON object: %v", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return body, api.Errorf(api.CodeInvalidArgument, "the request body has data after its JSON object")
	}
	return body, nil
}

func postSite(fleet *Fleet, request *http.Request) (any, error) {
	realm, err := fleet.AddSite(request.Context())
	if err != nil {
		return nil, err
	}
	return describeRealm(realm), nil
}

func getLink(link *linkproxy.Link, _ *http.Request) (any, error) { return link.Status(), nil }

// putLink accepts and ignores the counters, so that an edited GET answer is a valid body.
func putLink(link *linkproxy.Link, request *http.Request) (any, error) {
	body, err := decodeBody[linkproxy.Status](request)
	if err == nil {
		err = link.SetSettings(body.Settings)
	}
	return link.Status(), err
}

func expireLink(link *linkproxy.Link, _ *http.Request) (any, error) {
	link.ExpireConnections()
	return link.Status(), nil
}

func putPeers(realm *Realm, request *http.Request) (any, error) {
	body, err := decodeBody[struct {
		Blocked [][]string `json:"blocked"`
	}](request)
	if err != nil {
		return nil, err
	}
	var blocked []NodePair
	for _, names := range body.Blocked {
		if len(names) != len(NodePair{}) {
			return nil, api.Errorf(api.CodeInvalidArgument, "an entry of blocked has %d node names, expected 2", len(names))
		}
		blocked = append(blocked, NodePair(names))
	}
	return body, realm.SetBlockedPeers(blocked)
}

func putDisk(node *Node, request *http.Request) (any, error) {
	settings, err := decodeBody[DiskSettings](request)
	if err != nil {
		return nil, err
	}
	return settings, node.SetDisk(request.Context(), settings)
}

func putClock(node *Node, request *http.Request) (any, error) {
	settings, err := decodeBody[ClockSettings](request)
	if err != nil {
		return nil, err
	}
	return settings, node.SetClock(request.Context(), settings)
}

func postProcessAction(process *Process, request *http.Request) (result any, err error) {
	switch action := request.PathValue("action"); action {
	case "kill":
		process.Kill()
	case "stop":
		process.Stop()
	case "start":
		err = process.Start()
	case "pause":
		err = process.Pause()
	case "resume":
		err = process.Resume()
	default:
		err = api.Errorf(api.CodeInvalidArgument, "action %.40q must be kill, stop, start, pause or resume", action)
	}
	return describeProcess(process), err
}
