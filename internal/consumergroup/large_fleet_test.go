package consumergroup

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

var largeSiteCount = flag.Int("large-fleet.sites", 150, "count of sites in TestGroupOfALargeFleetGetsEachEventOnce")

func TestGroupOfALargeFleetGetsEachEventOnce(t *testing.T) {
	t.Parallel()
	runWithShardKey(t, api.ShardByOrigin, func(t *testing.T, f *fixture) {
		f.addSites(*largeSiteCount)
		for _, site := range f.sites {
			f.appendEvent(site, 0)
		}
		members := f.startMembers(4)
		for range 5 {
			for index := range 20 {
				f.appendEvent(f.sites[index*len(f.sites)/20], 0)
			}
			time.Sleep(time.Second)
		}
		time.Sleep(settleTime)
		var receivedIDs []string
		for _, member := range members {
			member.updateRecord(func() {
				require.NoError(t, member.err)
				for _, event := range member.events {
					if event.Type == "Reading" {
						receivedIDs = append(receivedIDs, event.ID)
					}
				}
			})
		}
		require.ElementsMatch(t, f.eventIDs, receivedIDs)
		require.Zero(t, f.describeGroup().LagEvents)
	})
}

func TestGroupByStreamIsRefusedIfItsSnapshotCouldExceedAnEvent(t *testing.T) {
	t.Parallel()
	runWithShardKey(t, api.ShardByStream, func(t *testing.T, f *fixture) {
		f.addSites(400)
		f.options.ShardCount = api.MaxGroupShards
		_, err := Join(t.Context(), f.hq, groupName, f.options)
		require.ErrorContains(t, err, "at most 110 shards with 406 origins")
		f.options.ShardCount = 110
		f.joinGroup()
	})
}
