package httpapi

import (
	"net/http"

	"github.com/kolvana/realmlog/api"
)

func (h *handler) listEnrollmentRoutes(enrollment api.Enrollment) map[string]http.Handler {
	parseListRequest := func(_ string, parameters *query) api.MachineListRequest {
		return api.MachineListRequest{Realm: parameters.takeText("realm"), After: parameters.takeText("after")}
	}
	return map[string]http.Handler{
		"/v1/machines": methods{http.MethodGet: serveQuery(enrollment.ListMachines, parseListRequest)},
		"/v1/sites/{name}/invitations": methods{
			http.MethodPost:   serveCommand(h, enrollment.InviteSite, func(request *api.InviteRequest) *string { return &request.Realm }),
			http.MethodDelete: serveCommand(h, enrollment.CancelInvitations, func(request *api.CancelInvitationsRequest) *string { return &request.Realm }),
		},
	}
}
