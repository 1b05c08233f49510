package login

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretIgnoresByteOrderMarkAndLineEnds(t *testing.T) {
	for _, content := range []string{"pä ss", "pä ss\n", "\ufeffpä ss\r\n\r\n"} {
		secret, err := ParseSecret("file", []byte(content))
		require.NoError(t, err)
		require.Equal(t, "pä ss", secret)
	}
	for _, content := range []string{"", "\n", "first\nsecond", "p\xe4ss", "\xff\xfep\x00"} {
		_, err := ParseSecret("file", []byte(content))
		require.EqualError(t, err, "file must have exactly one line of UTF-8 text")
	}
}

func TestAmbiguousOrIncompleteIdentityIsRefused(t *testing.T) {
	for expected, identity := range map[string]Identity{
		"only one of":   {Token: "token", Certificate: "a.crt"},
		"--user must":   {Password: "password"},
		"--key must":    {Key: "a.key"},
		"only over TLS": {Token: "token"},
	} {
		_, err := Load(Settings{Identity: identity})
		require.ErrorContains(t, err, expected)
	}
}
