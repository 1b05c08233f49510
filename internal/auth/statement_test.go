package auth

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatementIsValidOnlyFromAnUnrevokedNodeOfItsRealm(t *testing.T) {
	f := newFixture(t)
	verifier, text := f.openNode("hq", "hq-1", ""), []byte("promoted")
	signStatement := func(signer *Authority, edit func(*signedStatement)) []byte {
		signed, err := signer.SignStatement(text)
		require.NoError(t, err)
		var statement signedStatement
		require.NoError(t, json.Unmarshal(signed, &statement))
		edit(&statement)
		signed, err = json.Marshal(statement)
		require.NoError(t, err)
		return signed
	}
	promoted, site, keep := f.openNode("hq", "standby-1", ""), f.openNode("site", "site-1", ""), func(*signedStatement) {}
	valid := signStatement(promoted, keep)
	verified, err := verifier.VerifyStatement(valid, "hq")
	require.NoError(t, err)
	require.Equal(t, text, verified)

	for name, signed := range map[string][]byte{
		"another realm": signStatement(site, keep),
		"another CA":    signStatement(newFixture(t).openNode("hq", "hq-1", ""), keep),
		"another text":  signStatement(promoted, func(statement *signedStatement) { statement.Text = []byte("other") }),
		"another key":   signStatement(site, func(statement *signedStatement) { statement.Chain = promoted.current.Load().keyPair.Certificate }),
		"no signature":  signStatement(promoted, func(statement *signedStatement) { statement.Chain, statement.Signature = nil, nil }),
		"malformed":     []byte("{"),
	} {
		_, err := verifier.VerifyStatement(signed, "hq")
		require.Error(t, err, name)
	}
	f.revokeName("standby-1")
	require.NoError(t, verifier.Reload())
	_, err = verifier.VerifyStatement(valid, "hq")
	require.ErrorContains(t, err, "revoked")
}
