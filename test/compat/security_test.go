package compat_test

import (
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// password is the one that the client module's own tests use.
const (
	password      = "changeit"
	adminUserInfo = "admin:" + password + "@"
)

// prepareCertificates defines the users admin and shop.
func prepareCertificates(t *testing.T) fleet.CertificateDirectory {
	directory := fleet.CertificateDirectory(filepath.Join(t.TempDir(), "certs"))
	require.NoError(t, directory.Prepare())
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	require.NoError(t, err)
	require.NoError(t, auth.UsersFile{Users: []auth.User{
		updatePassword(t, directory, fleet.AdminUser, string(hash)),
		{Name: "shop", PasswordBcrypt: string(hash), Grants: []auth.Grant{
			{Role: auth.RoleRead, Prefix: "hq/order-"}, {Role: auth.RoleAppend, Prefix: "hq/order-"}, {Role: auth.RoleAppend, Prefix: "hq/audit"},
		}},
	}}.Write(directory.UsersPath()))
	return directory
}

func updatePassword(t *testing.T, directory fleet.CertificateDirectory, name, hash string) auth.User {
	file, err := auth.ReadUsersFile(directory.UsersPath())
	require.NoError(t, err)
	user := file.FindUser(name)
	user.PasswordBcrypt = hash
	return *user
}

func TestPasswordAndGrantsLimitTheClient(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, TLS: true, CertificateDirectory: prepareCertificates(t)})
	admin, shop := connectClient(t, local, "hq", adminUserInfo), connectClient(t, local, "hq", "shop:"+password+"@")
	subscription, err := shop.SubscribeToAll(shop.ctx, kurrentdb.SubscribeToAllOptions{From: kurrentdb.End{}})
	require.NoError(t, err)
	requireMessages(t, subscription, "|")
	admin.appendEvents("salary", newEvents("Secret")...)
	shop.appendEvents("audit", newEvents("Logged")...)
	shop.appendEvents("order-1", newEvents("Created")...)
	requireMessages(t, subscription, "Created")
	require.Equal(t, "Created", shop.collectTypes(shop.ReadAll(shop.ctx, kurrentdb.ReadAllOptions{}, 100)))
	require.ErrorContains(t, shop.tryAppend("audit", kurrentdb.NoStream{}, newEvents("A")...), fmt.Sprintf("but got '%d'", math.MaxInt64))

	for c, expected := range map[connection]kurrentdb.ErrorCode{
		shop:                              kurrentdb.ErrorCodeAccessDenied,
		connectClient(t, local, "hq", ""): kurrentdb.ErrorCodeUnauthenticated,
		connectClient(t, local, "hq", "admin:wrong@"): kurrentdb.ErrorCodeUnauthenticated,
	} {
		filter := &kurrentdb.SubscriptionFilter{Type: kurrentdb.StreamFilterType, Prefixes: []string{"salary"}}
		requireCode(t, expected,
			c.tryAppend("salary", kurrentdb.Any{}, newEvents(strings.Repeat("A ", 5000))...),
			extractError(c.readStream("salary")),
			extractError(c.readStream("@hq/salary")),
			extractError(c.SubscribeToStream(c.ctx, "salary", kurrentdb.SubscribeToStreamOptions{})),
			extractError(c.SubscribeToAll(c.ctx, kurrentdb.SubscribeToAllOptions{Filter: filter})),
		)
	}
	require.Equal(t, "Secret", admin.collectTypes(admin.ReadStream(admin.ctx, "salary", kurrentdb.ReadStreamOptions{}, 100)))
}
