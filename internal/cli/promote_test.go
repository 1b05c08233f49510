package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestPlannedSwitchClaimsNoLossOnlyIfItKeepsEveryForkArchive(t *testing.T) {
	own := api.RestoredLog{Name: "standby", Position: 1, Source: "realm standby"}
	local := api.RestoredLog{Name: "hq-fork-1", Position: 5, Source: "realm standby"}
	missed := api.RestoredLog{Name: "site-01-fork-1", Position: 10, Source: "realm hq"}
	for name, test := range map[string]struct {
		omitted               []api.RestoredLog
		isLossless, isRefused bool
	}{
		"no archive":               {omitted: []api.RestoredLog{own}, isLossless: true},
		"archive of the standby":   {omitted: []api.RestoredLog{own, local}},
		"archive that it lacks":    {omitted: []api.RestoredLog{own, missed}, isRefused: true},
		"repeated after a success": {},
	} {
		for _, isComplete := range []bool{false, true} {
			promotion := api.Promotion{Realm: "hq", IsLossless: true, IsComplete: isComplete, Omitted: test.omitted}
			if test.isLossless {
				require.Contains(t, describePromotion(promotion), "no event is lost", name)
			} else {
				require.NotContains(t, describePromotion(promotion), "no event is lost", name)
			}
			if err := checkForkArchives(promotion); test.isRefused {
				require.ErrorContains(t, err, missed.Name, name)
			} else {
				require.NoError(t, err, name)
			}
		}
	}
}
