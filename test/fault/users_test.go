package fault

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// configureExtendedLoad creates an admin, and a user limited to the groups whose numbers start with an odd digit.
func configureExtendedLoad(t *testing.T, p plan, config *traffic.Config) fleet.CertificateDirectory {
	directory := fleet.CertificateDirectory(t.TempDir())
	require.NoError(t, directory.Prepare())
	config.Scope = "check"
	config.Extended = traffic.ExtendedWorkload{OperationsPerSecond: p.extendedRate, Executable: harness.BuildBinary(t)}
	realms := []string{fleet.HQ}
	for index := range p.Sites {
		realms = append(realms, fleet.FormatSiteName(index+1))
	}
	var grants []auth.Grant
	for _, realm := range realms {
		for digit := 1; digit < 10; digit += 2 {
			prefix := fmt.Sprint(realm, "/", config.Scope, "/", digit)
			config.Extended.GrantedPrefixes = append(config.Extended.GrantedPrefixes, prefix)
			grants = append(grants, auth.Grant{Role: auth.RoleRead, Prefix: prefix}, auth.Grant{Role: auth.RoleAppend, Prefix: prefix})
		}
	}
	config.Admin = addUser(t, directory, "unrestricted", auth.Grant{Role: auth.RoleAdmin})
	config.Extended.RestrictedUser = addUser(t, directory, "restricted", grants...)
	return directory
}

func addUser(t *testing.T, directory fleet.CertificateDirectory, name string, grants ...auth.Grant) login.Settings {
	user, password := auth.User{Name: name, Grants: grants}, rand.Text()
	require.NoError(t, user.SetPassword(password))
	file, err := auth.ReadUsersFile(directory.UsersPath())
	require.NoError(t, err)
	file.Users = append(file.Users, user)
	require.NoError(t, file.Write(directory.UsersPath()))
	return login.Settings{CA: directory.AdminLogin().CA, Identity: login.Identity{User: name, Password: password}}
}
