package orchestrator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestKnownIssueRequestsOfAnotherRealmLeaveRoomForLocalOnes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		site.applyJobs(newJob("a/{n}"))
		batch := model.NewBatch("hq", "requests")
		for index := range model.MaxOpenBackfills {
			batch.CreateBackfill(fmt.Sprint(index), model.BackfillCreated{Partition: fmt.Sprint("site/a/", index)})
		}
		_, err := hq.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		linkRealms(hq, site)
		advanceTime(10 * time.Second)
		_, err = site.CreateBackfill(t.Context(), api.CreateBackfillRequest{Partition: "site/a/local"})
		knownissue.ExpectFailure(t, api.CodeOf(err) != api.CodeOverloaded, "one linked realm can use a realm's whole limit of open requests")
	})
}
