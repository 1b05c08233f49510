package orchestrator

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// linkFormatStore reports version as the format version of each link.
type linkFormatStore struct {
	api.Store
	version format.Version
}

func (s linkFormatStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	for index := range status.Links {
		status.Links[index].FormatVersion = int(s.version)
	}
	return status, err
}

func TestAncestorsAreReportedOnceUnlessTheLinkHasFormatVersion3(t *testing.T) {
	for version, expectedCount := range map[format.Version]int{0: 1, format.V2: 1, format.V3: 0} {
		t.Run(strconv.Itoa(int(version)), func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, _ func(bool)) {
				hq.settings.Store = linkFormatStore{hq.store, version}
				hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return strings.HasPrefix(name, "hq/score/"), nil }
				hq.restartNode()
				hq.applyJobs(newJob("features", "total", "@site/rollup/2"), newJob("score/{n}", "features"))
				hq.build("hq/score/1")
				hq.build("hq/score/2")
				advanceTime(time.Second)
				report := `{"id":"` + hq.getPartition("hq/features").RunID + `","ancestors":{"instances":[` +
					`{"partition":"site/rollup/2","run_id":"` + site.getPartition("site/rollup/2").RunID + `"},` +
					`{"partition":"site/rollup/1","run_id":"` + site.getPartition("site/rollup/1").RunID + `"}]}}`
				messages := hq.readExportedRequests("site")
				require.Equal(t, expectedCount, strings.Count(messages, report), messages)
			})
		})
	}
}
