package auth

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestUsersFileHidesAUserOfTheFleetWithTheSameName(t *testing.T) {
	f := newFixture(t)
	usersFile := filepath.Join(f.directory, "users.yaml")
	require.NoError(t, UsersFile{}.Write(usersFile))
	authority := f.openNode("site-1", "a", usersFile)
	published := User{Name: "app", Grants: []Grant{{Role: RoleAdmin}}}
	token := published.GenerateToken()
	require.NoError(t, published.SetPassword("secret"))
	authority.SetFleetRules(FleetRules{Users: UsersFile{Users: []User{published}}})

	for _, credentials := range []Credentials{{Authorization: "Bearer " + token}, encodeBasic("app:secret")} {
		require.NoError(t, UsersFile{}.Write(usersFile))
		require.NoError(t, authority.Reload())
		session, release, err := authority.Authenticate(t.Context(), credentials)
		require.NoError(t, err)
		defer release()

		require.NoError(t, UsersFile{Users: []User{{Name: "app"}}}.Write(usersFile))
		require.NoError(t, authority.Reload())
		_, _, err = authority.Authenticate(t.Context(), credentials)
		require.Equal(t, api.CodeUnauthenticated, api.CodeOf(err))
		<-session.Done()
	}
}
