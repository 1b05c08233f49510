package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consumergroup"
)

func (h *handler) listGroupRoutes() map[string]http.Handler {
	const get, post = http.MethodGet, http.MethodPost
	return map[string]http.Handler{
		"/v1/groups":                           methods{get: serveGroupCall(h, h.listGroups)},
		"/v1/groups/{name}":                    methods{get: serveGroupCall(h, h.describeGroup), http.MethodDelete: serveGroupCall(h, h.deleteGroup)},
		"/v1/groups/{name}/reset":              methods{post: serveGroupCall(h, h.resetGroup)},
		"/v1/groups/{name}/members":            methods{post: serveGroupCall(h, h.joinGroup)},
		"/v1/groups/{name}/members/{id}/poll":  methods{post: serveGroupCall(h, h.pollGroup)},
		"/v1/groups/{name}/members/{id}/renew": methods{post: h.serveReceipt(consumergroup.Poller.Renew)},
		"/v1/groups/{name}/members/{id}/leave": methods{post: h.serveReceipt(consumergroup.Poller.Leave)},
	}
}

// serveGroupCall passes the decoded body to handle, and charges its reads.
func serveGroupCall[Body any](h *handler, handle func(http.ResponseWriter, *http.Request, Body) error) handlerFunc {
	return chargeReads(h.withBody(func(writer http.ResponseWriter, request *http.Request, body []byte) error {
		var decoded Body
		if err := decodeCommand(request, body, &decoded); err != nil {
			return err
		}
		return handle(writer, request, decoded)
	}))
}

func (h *handler) listGroups(writer http.ResponseWriter, request *http.Request, _ struct{}) error {
	groups, err := consumergroup.List(request.Context(), h.backend)
	return writeResult(writer, map[string]any{"groups": groups}, err)
}

func (h *handler) describeGroup(writer http.ResponseWriter, request *http.Request, _ struct{}) error {
	status, err := consumergroup.Describe(request.Context(), h.backend, request.PathValue("name"))
	return writeResult(writer, status, err)
}

func (h *handler) deleteGroup(writer http.ResponseWriter, request *http.Request, _ struct{}) error {
	return writeResult(writer, struct{}{}, consumergroup.Delete(request.Context(), h.backend, request.PathValue("name")))
}

type resetGroupBody struct {
	To     api.GroupResetTarget `json:"to"`
	DryRun bool                 `json:"dry_run"`
}

func (h *handler) resetGroup(writer http.ResponseWriter, request *http.Request, body resetGroupBody) error {
	status, err := consumergroup.Reset(request.Context(), h.backend, request.PathValue("name"), body.To, body.DryRun)
	return writeResult(writer, status, err)
}

type joinGroupBody struct {
	api.GroupSettings
	api.Progress
	MemberName string        `json:"member_name"`
	History    api.HistoryID `json:"history"`
}

func (h *handler) joinGroup(writer http.ResponseWriter, request *http.Request, body joinGroupBody) error {
	options := consumergroup.Options{GroupSettings: body.GroupSettings, MemberName: body.MemberName, Progress: body.Progress, History: body.History}
	_, membership, err := consumergroup.JoinPoller(request.Context(), h.backend, request.PathValue("name"), options)
	return writeResult(writer, membership, err)
}

func (h *handler) newPoller(request *http.Request) consumergroup.Poller {
	return consumergroup.Poller{Store: h.backend, Group: request.PathValue("name"), MemberID: request.PathValue("id")}
}

type receiptBody struct {
	Receipt consumergroup.Receipt `json:"receipt"`
}

func (h *handler) serveReceipt(call func(consumergroup.Poller, context.Context, consumergroup.Receipt) error) handlerFunc {
	return serveGroupCall(h, func(writer http.ResponseWriter, request *http.Request, body receiptBody) error {
		return writeResult(writer, struct{}{}, call(h.newPoller(request), request.Context(), body.Receipt))
	})
}

func (h *handler) pollGroup(writer http.ResponseWriter, request *http.Request, body consumergroup.PollRequest) error {
	// A poll renews the lease of a client that may have gone silently.
	if body.Wait < 0 || time.Duration(body.Wait) > defaultReadTimeout {
		return api.Errorf(api.CodeInvalidArgument, "wait %v must be from 0s to %v", body.Wait, defaultReadTimeout)
	}
	result, err := h.newPoller(request).Poll(request.Context(), body)
	if err != nil {
		return api.AsError(err, api.CodeUnavailable)
	}
	return writePage(writer, request, result.Events, result)
}
