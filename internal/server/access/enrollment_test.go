package access

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

// unreachableEnrollment panics in every method.
type unreachableEnrollment struct{ api.Enrollment }

func TestEveryEnrollmentCallNeedsAnAdminWithoutAPrefix(t *testing.T) {
	grants := []auth.Grant{{Role: auth.RoleAdmin, Prefix: "hq/"}, {Role: auth.RoleAdmin, Prefix: "site-"}, {Role: auth.RoleAppend}, {Role: auth.RoleWorker}}
	ctx := auth.WithPrincipal(t.Context(), &auth.Principal{Name: "user", Grants: grants})
	guarded := reflect.ValueOf(NewEnrollment(unreachableEnrollment{}))
	for method := range reflect.TypeFor[api.Enrollment]().Methods() {
		results := guarded.MethodByName(method.Name).Call([]reflect.Value{reflect.ValueOf(ctx), reflect.Zero(method.Type.In(1))})
		require.Equal(t, api.CodePermissionDenied, api.CodeOf(results[1].Interface().(error)), method.Name)
	}
}
