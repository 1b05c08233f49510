package enrollment_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

func TestClientRefusesANodeOfAnotherSiteAtTheSameAddress(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	h := newHeadquarters(t)
	own, other := h.enrollAtSharedHost("site-1"), h.enrollAtSharedHost("site-2")
	user, err := h.issuer.Issue(certs.Subject{Realm: "site-1", Kind: certs.KindClient, Name: "app"}, nil, certs.DefaultValidity)
	require.NoError(t, err)
	for _, files := range []client.TLSFiles{{NodeRealm: "site-1"}, {Certificate: user.Certificate, Key: user.Key}} {
		files.CA = filepath.Join(h.directory, certs.CAFileName)
		config, err := client.LoadTLS(files)
		require.NoError(t, err)
		require.True(t, isTrustedNode(config, own))
		require.False(t, isTrustedNode(config, other))
	}
}
