package export_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func hasAnyPrefix(stream string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(stream, prefix) })
}

// Plans commit late, out of order or never, rules change during backfills, and two nodes receive in different batches.
func TestCopiesAgreeAndHaveWholeStreamsUnderAnyInterleaving(t *testing.T) {
	streams := []string{"hq/a/1", "hq/a/2", "hq/b", "hq/c"}
	drawPrefixes := rapid.SliceOfN(rapid.SampledFrom([]string{"hq/a/", "hq/a/1", "hq/b", "hq/b", "hq/none", "hq/"}), 1, 2)
	rapid.Check(t, func(t *rapid.T) {
		hq, prefixes := newOrigin(t, machine.Config{}), drawPrefixes.Draw(t, "prefixes")
		everExported := slices.Clone(prefixes)
		hq.electLeader(prefixes...)
		hq.commitPlans()
		nodes := []*receiver{hq.newReceiver(machine.Config{Realm: "site"}, "id"), hq.newReceiver(machine.Config{Realm: "site"}, "id"), hq.newReceiver(machine.Config{Realm: "site2"}, "id")}
		nodes[0].catchUp()
		var delayed []api.StreamAppend
		appendEvents := func(t *rapid.T) {
			hq.commitAppends(hq.newAppend(rapid.SliceOfNDistinct(rapid.SampledFrom(streams), 1, 4, rapid.ID).Draw(t, "streams")...))
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": appendEvents,
			"elect a leader": func(t *rapid.T) {
				prefixes = drawPrefixes.Draw(t, "prefixes")
				everExported = append(everExported, prefixes...)
				hq.electLeader(prefixes...)
				hq.commitAppends(hq.planAppend())
			},
			"commit plans that race with appends": func(t *rapid.T) {
				for range rapid.IntRange(1, 3).Draw(t, "plan count") {
					planned := hq.planAppend()
					for range rapid.IntRange(0, 8).Draw(t, "append count") {
						appendEvents(t)
					}
					hq.commitAppends(planned)
				}
			},
			"commit a delayed plan": func(*rapid.T) {
				hq.commitAppends(delayed)
				delayed = hq.planAppend()
			},
			"transfer": func(t *rapid.T) {
				node := nodes[rapid.IntRange(0, len(nodes)-1).Draw(t, "node")]
				if rapid.Bool().Draw(t, "reconnects") {
					node.exchange = nil
					node.packedShare = rapid.SampledFrom([]transfer.Share{0, transfer.FullShare / 2, transfer.FullShare}).Draw(t, "packed share")
				}
				if err := node.transferLog(); err != nil {
					require.ErrorContains(t, err, "has yet to record")
					return
				}
				for _, stream := range streams {
					switch _, code := readStream(node.Node, stream); code {
					case api.CodePermissionDenied:
					case api.CodeUnavailable:
						require.True(t, hasAnyPrefix(stream, everExported), "stream %s was never exported, so no backfill includes it", stream)
					default:
						node.requireExported(stream)
					}
				}
			},
		})
		hq.commitPlans()
		revokedAt := hq.View().Position()
		hq.commitAppends(hq.newAppend(streams...))
		for _, node := range slices.Concat(nodes, nodes) {
			node.catchUp()
			for _, stream := range streams {
				switch {
				case hasAnyPrefix(stream, prefixes):
					node.requireExported(stream)
				case !hasAnyPrefix(stream, everExported):
					require.Zero(t, node.countStored(stream), stream)
					require.NotContains(t, node.receivedStreams, stream)
					fallthrough
				default:
					node.requireRefused(stream)
				}
			}
			versions := map[string]api.Version{}
			for _, stored := range node.Replay(api.ReadEventsRequest{Limit: 3}) {
				require.Equal(t, versions[stored.Stream], stored.Version, stored.Stream)
				require.False(t, slices.Contains(streams, stored.Stream) && stored.Position > revokedAt && !hasAnyPrefix(stored.Stream, prefixes), stored.Stream)
				require.Contains(t, stored.Stream, "/")
				versions[stored.Stream]++
			}
		}
		require.Equal(t, nodes[0].readBoundary(), nodes[1].readBoundary())
	})
}
