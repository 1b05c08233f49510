package machine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// The model has the count of versions of each stream that a client may hold with only one meaning.
func TestBareVersionIsRefusedExactlyIfARestoreMayHaveReusedIt(t *testing.T) {
	streams := []string{"site/a", "site/b", "site/c"}
	for seed := range uint64(20) {
		random, site := rand.New(rand.NewPCG(seed, 0)), machinetest.NewRealm(t, "site", 0)
		// unambiguousCounts is nil while every version is accepted.
		var unambiguousCounts map[string]api.Version
		counts := map[string]api.Version{}
		for step := range 25 {
			switch stream := streams[random.IntN(len(streams))]; random.IntN(6) {
			case 0:
				site = restoreBackup(t, site, api.BackupRequest{Realm: "site"}, fmt.Sprint("restore-", step), "")
				if unambiguousCounts == nil {
					unambiguousCounts = map[string]api.Version{streams[0]: counts[streams[0]], streams[1]: counts[streams[1]], streams[2]: counts[streams[2]]}
				}
			case 1:
				command, _, err := site.View().PlanBareVersionAcceptance()
				require.NoError(t, err)
				require.Equal(t, unambiguousCounts != nil, command != nil)
				if command != nil {
					require.NoError(t, site.Commit(command)[0].Err)
				}
				unambiguousCounts = nil
			default:
				require.NoError(t, site.Commit(machine.EncodeAppend(machinetest.NewAppend(stream, fmt.Sprint(step))))[0].Err)
				counts[stream]++
			}
			hq := machinetest.NewRealm(t, "hq", 0)
			hq.Mirror(site, site.View().Position())
			for _, stream := range streams {
				for version := range counts[stream] {
					isAmbiguous := unambiguousCounts != nil && version >= unambiguousCounts[stream]
					for index, err := range checkBareVersion(site, hq, stream, version, counts[stream]-1) {
						require.Equal(t, isAmbiguous, api.CodeOf(err) == api.CodeFailedPrecondition, "seed %d, step %d, check %d: %v", seed, step, index, err)
						require.Equal(t, isAmbiguous, err != nil)
					}
				}
			}
		}
	}
}

// checkBareVersion returns the outcomes of an append that expects version, and of the reads that continue at it in origin and mirror.
func checkBareVersion(origin, mirror *machinetest.Node, stream string, version, lastVersion api.Version) []error {
	outcomes := []error{origin.View().CheckExpectedHistories([]api.StreamAppend{{Stream: stream, ExpectedVersion: version}})}
	for _, node := range []*machinetest.Node{origin, mirror} {
		outcomes = append(outcomes,
			node.View().CheckBareRead(&api.ReadStreamRequest{Stream: stream, From: new(version + 1)}, lastVersion),
			node.View().CheckBareRead(&api.ReadStreamRequest{Stream: stream, From: &version, Backward: true}, lastVersion))
	}
	return outcomes
}
