package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

func TestNodeWhoseClockIsPastItsOwnCertificateRefusesNoClientForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		authority, credentials := f.openNode("hq", "hq-1", ""), f.issueCredentials("hq", certs.KindNode, "hq-2", time.Minute)
		for _, expected := range []api.Code{api.CodeUnauthenticated, api.CodeUnavailable} {
			time.Sleep(31 * time.Minute)
			_, _, err := authority.Authenticate(t.Context(), credentials)
			require.Equal(t, expected, api.CodeOf(err))
		}
	})
}
