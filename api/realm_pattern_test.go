package api

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMatchRealmAgreesWithPathMatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			pattern, realm := rapid.StringMatching(`[ab*?\[\]\\]{0,4}`).Draw(t, "pattern"), rapid.StringMatching(`[ab]{0,3}`).Draw(t, "realm")
			expected, _ := path.Match(pattern, realm)
			require.Equal(t, expected, MatchRealm([]string{pattern}, realm))
		}
	})
}
