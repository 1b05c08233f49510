package httpapi

import (
	"net/http"

	"github.com/kolvana/realmlog/api"
)

func (h *handler) listAdministrationRoutes(administration api.Administration) map[string]http.Handler {
	const get, post = http.MethodGet, http.MethodPost
	return map[string]http.Handler{
		"/v1/revocations":   methods{get: serveQuery(administration.ListRevocations, parsePageRequest), post: serveCommand(h, administration.RevokeCertificates, nil)},
		"/v1/users":         methods{get: serveQuery(administration.ListUsers, parsePageRequest), post: serveCommand(h, administration.AddUser, nil)},
		"/v1/link-settings": methods{get: serveQuery(administration.ListLinkSettings, parsePageRequest), post: serveCommand(h, administration.SetLinkSetting, nil)},
		"/v1/users/{name}": methods{
			http.MethodDelete: serveCommand(h, administration.RemoveUser, func(request *api.RemoveUserRequest) *string { return &request.Name }),
		},
	}
}

func parsePageRequest(_ string, parameters *query) api.PageRequest {
	return api.PageRequest{After: parameters.takeText("after"), Limit: parameters.takeLimit()}
}
