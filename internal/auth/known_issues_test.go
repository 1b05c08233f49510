package auth

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func isAuthenticated(t *testing.T, authority *Authority, credentials Credentials) bool {
	_, release, err := authority.Authenticate(t.Context(), credentials)
	if err == nil {
		release()
	}
	return err == nil
}

func TestKnownIssueRemovalAtHeadquartersEndsALocalUserWithTheSameName(t *testing.T) {
	f := newFixture(t)
	user := User{Name: "app"}
	credentials := Credentials{Authorization: "Bearer " + user.GenerateToken()}
	authority := f.openNodeWithUser(user)
	authority.SetFleetRules(FleetRules{Users: UsersFile{Users: []User{user}}})
	require.True(t, isAuthenticated(t, authority, credentials))
	authority.SetFleetRules(FleetRules{})
	knownissue.ExpectFailure(t, !isAuthenticated(t, authority, credentials), "a removal at headquarters leaves a user of that name in the realm's own file")
}

func TestKnownIssueUnboundCertificateAuthenticatesNoUserThatAnEditorHasReplaced(t *testing.T) {
	f := newFixture(t)
	usersFile := filepath.Join(f.directory, "users.yaml")
	require.NoError(t, UsersFile{Users: []User{{Name: "app"}}}.Write(usersFile))
	authority := f.openNode("site-1", "a", usersFile)
	credentials := f.issueCredentials("site-1", certs.KindClient, "app", time.Hour)
	require.True(t, isAuthenticated(t, authority, credentials))
	require.NoError(t, UsersFile{Users: []User{{Name: "app", Grants: []Grant{{Role: RoleAdmin}}}}}.Write(usersFile))
	require.NoError(t, authority.Reload())
	knownissue.ExpectFailure(t, !isAuthenticated(t, authority, credentials), "a certificate without a user ID authenticates a later user that an editor has added")
}
