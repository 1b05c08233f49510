package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrantForOneRealmNeverCoversAnother(t *testing.T) {
	var grant Grant
	require.ErrorContains(t, grant.UnmarshalText([]byte("read:site-1")), `write "read:site-1/"`)
	for text, coversOthers := range map[string]bool{"read:site-1/": false, "read:site-1/sensor": false, "read:site-": true} {
		require.NoError(t, grant.UnmarshalText([]byte(text)))
		principal := Principal{Grants: []Grant{grant}}
		require.True(t, principal.Allows(RoleRead, "site-1/sensor"), text)
		require.Equal(t, coversOthers, principal.Allows(RoleRead, "site-10/sensor"), text)
	}
}
