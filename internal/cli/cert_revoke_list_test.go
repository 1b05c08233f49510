package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

func TestListInheritsTheRevocationsThatARevokedNodeMayHaveSigned(t *testing.T) {
	directory := t.TempDir()
	issuer, err := certs.CreateIssuer(directory)
	require.NoError(t, err)
	edit, err := newRevocationListEdit(issuer, nil, api.RevokeRequest{Realm: "hq", Name: "hq-1"})
	require.NoError(t, err)
	revokedAt := time.Now().Add(-time.Hour)
	edit.inherited = []api.Revocation{{Realm: "site-1", Name: "a", Time: revokedAt}, {Realm: "site-1", Serial: "abc"}}
	_, _, err = edit.apply(api.Revocation{})
	require.NoError(t, err)
	list, err := certs.ReadRevocations(filepath.Join(directory, certs.RevocationsFileName), issuer.Roots()...)
	require.NoError(t, err)
	check := func(name string, issueTime time.Time, serial string) error {
		leaf := certs.Leaf{Subject: certs.Subject{Realm: "site-1", Kind: certs.KindNode, Name: name}, IssueTime: issueTime}
		return list.CheckCertificate(leaf.NewUnsigned(serial))
	}
	require.ErrorIs(t, check("a", revokedAt.Add(-time.Minute), "1"), certs.ErrRevoked)
	require.ErrorIs(t, check("b", revokedAt, "abc"), certs.ErrRevoked)
	require.NoError(t, check("a", revokedAt.Add(time.Minute), "1"))
}

func TestListCoversAnIntermediateUpToTheRevocationOfItsNodeThatHeadquartersLacks(t *testing.T) {
	issuer, err := certs.CreateIssuer(t.TempDir())
	require.NoError(t, err)
	revokedAt := time.Now()
	require.NoError(t, issuer.RevokeUntil(revokedAt, nil, "hq/hq-1"))
	edit, err := newRevocationListEdit(issuer, nil, api.RevokeRequest{Realm: "hq", Name: "issuer-hq-1"})
	require.NoError(t, err)
	_, _, err = edit.apply(api.Revocation{Realm: "hq", Name: "issuer-hq-1", Time: revokedAt.Add(-time.Hour)})
	require.NoError(t, err)
	listed, err := issuer.FindRevocationTime(certs.Subject{Realm: "hq", Name: "issuer-hq-1"})
	require.NoError(t, err)
	require.True(t, listed.Equal(revokedAt))
}
