package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestReasonOfAClientIsQuotedForOtherRealms(t *testing.T) {
	const earlyReason = "its tick fired while the realm clock was ahead"
	for reason, expected := range map[string]string{
		"stale partitions were read": `"stale partitions were read"`,
		model.LostReason:             `"` + model.LostReason + `"`,
		earlyReason:                  `"` + earlyReason + `"`,
		"wrong prices":               `"wrong prices"`,
	} {
		t.Run(reason, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				hq.applyJobs(newJob("prices"))
				site.applyJobs(newJob("plan", "@hq/prices"))
				site.build("site/plan")
				call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/prices", Reason: reason, NoRebuild: true})
				advanceTime(time.Minute)
				require.Regexp(t, `^taint \S+: `+expected+"$", site.getPartition("site/plan").Message)
			})
		})
	}
}
