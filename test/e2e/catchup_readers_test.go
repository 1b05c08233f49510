package e2e

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

var backlogRoundCount = flag.Int("backlog-rounds", 300, "thousands of events in the backlog that is read during its catch-up")

// A round is one atomic append with one event for each of roundStreamCount streams. So an event's version is
// its round, and every correct answer follows from the count of rounds that were visible.
const (
	roundStreamCount  = 1000
	roundStreamPrefix = "site-01/round/"
)

func formatRoundStream(streamIndex int) string {
	return fmt.Sprintf("%s%03d", roundStreamPrefix, streamIndex)
}

func appendRounds(ctx context.Context, store api.Store, formatStream func(streamIndex int) string) (err error) {
	for round := 0; round < *backlogRoundCount && err == nil; round++ {
		appends := make([]api.StreamAppend, roundStreamCount)
		for index := range appends {
			event := api.NewEvent{ID: fmt.Sprint(round), Type: fmt.Sprint("T", index)}
			appends[index] = api.StreamAppend{Stream: formatStream(index), ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{event}}
		}
		err = fleet.Poll(ctx, func() error {
			_, err := store.Append(ctx, appends...)
			return err
		})
	}
	return err
}

// appendBacklogs gives otherSites one stream per event. Those keep the indexer busy, so that the index of site-01 falls behind.
func appendBacklogs(t *testing.T, local *harness.Fleet, otherSites []string) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
	defer cancel()
	var writers errgroup.Group
	site := local.NewClient("site-01")
	writers.Go(func() error { return appendRounds(ctx, site, formatRoundStream) })
	for _, realm := range otherSites {
		store := local.NewClient(realm)
		writers.Go(func() error {
			return appendRounds(ctx, store, func(int) string { return fmt.Sprint(realm, "/", rand.Int64()) })
		})
	}
	require.NoError(t, writers.Wait())
}

// roundCounter returns the count of visible rounds, or an error if the answer is inconsistent.
type roundCounter func(ctx context.Context, store api.Store, streamIndex int) (int, error)

// countRoundsByPosition needs no index.
func countRoundsByPosition(ctx context.Context, store api.Store) (int, error) {
	for event, err := range api.ReplayEvents(ctx, store, api.ReadEventsRequest{Realm: "site-01", Backward: true, Limit: 1}) {
		if err != nil || event.Stream == formatRoundStream(roundStreamCount-1) {
			return int(event.Version) + 1, err
		}
	}
	return 0, nil
}

func countRoundsByStream(ctx context.Context, store api.Store, streamIndex int) (int, error) {
	return countVersions(api.ReadStreamEvents(ctx, store, api.ReadStreamRequest{Stream: formatRoundStream(streamIndex)}), streamIndex)
}

func countRoundsByType(ctx context.Context, store api.Store, streamIndex int) (int, error) {
	request := api.ReadEventsRequest{Realm: "site-01", Filter: api.Filter{Types: []string{fmt.Sprint("T", streamIndex)}}}
	return countVersions(api.ReplayEvents(ctx, store, request), streamIndex)
}

func countRoundsInMergedOrder(ctx context.Context, store api.Store, streamIndex int) (int, error) {
	request := api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: formatRoundStream(streamIndex)}}
	return countVersions(api.ReplayEvents(ctx, store, request), streamIndex)
}

func countRoundsByListing(ctx context.Context, store api.Store, _ int) (int, error) {
	list, err := store.ListStreams(ctx, api.ListStreamsRequest{Prefix: roundStreamPrefix, Limit: roundStreamCount})
	if err != nil || len(list.Streams) == 0 {
		return 0, err
	}
	for index, info := range list.Streams {
		if len(list.Streams) != roundStreamCount || info.Stream != formatRoundStream(index) || info.LastVersion != list.Streams[0].LastVersion {
			return 0, fmt.Errorf("a listing of %d streams starts with %+v and has %+v at index %d", len(list.Streams), list.Streams[0], info, index)
		}
	}
	return int(list.Streams[0].LastVersion) + 1, nil
}

// countVersions stops after the last round, which ends a subscription.
func countVersions(events iter.Seq2[api.Event, error], streamIndex int) (count int, _ error) {
	for event, err := range events {
		if api.CodeOf(err) == api.CodeNotFound {
			break
		} else if err != nil {
			return 0, err
		}
		if event.Stream != formatRoundStream(streamIndex) || int(event.Version) != count || event.ID != fmt.Sprint(count) {
			return 0, fmt.Errorf("expected version %d of stream %d, got %+v", count, streamIndex, event)
		}
		if count++; count == *backlogRoundCount {
			break
		}
	}
	return count, nil
}

// compareRoundCounts requires until the last round that countRounds agrees with reads by position before and after it.
func compareRoundCounts(ctx context.Context, stores []api.Store, countRounds roundCounter) error {
	// Each query indexes the mirror, so the index needs time to fall behind again.
	for notify.Sleep(ctx, rand.N(300*time.Millisecond)) == nil {
		before, beforeError := countRoundsByPosition(ctx, stores[rand.N(len(stores))])
		count, countError := countRounds(ctx, stores[rand.N(len(stores))], rand.N(roundStreamCount))
		after, afterError := countRoundsByPosition(ctx, stores[rand.N(len(stores))])
		switch err := cmp.Or(countError, beforeError, afterError); {
		case api.IsTransient(err):
		case err != nil:
			return err
		case count < before || count > after:
			return fmt.Errorf("%d rounds were visible between reads by position of %d and %d rounds", count, before, after)
		case count == *backlogRoundCount:
			return nil
		}
	}
	return ctx.Err()
}

func TestIndexedReadsAreCompleteDuringACatchUpWithNodeKills(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 3, Nodes: 1, HQNodes: 3, Workers: 1}})}
	hq, site := connectBuilds(t, local.Fleet, "hq"), connectBuilds(t, local.Fleet, "site-01")
	hq.applyScript("true")
	local.WaitForMirror("site-01", "hq")
	sites := []string{"site-01", "site-02", "site-03"}
	local.Cut(sites...)
	appendBacklogs(t, local.Fleet, sites[1:])
	callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: "remote", Partition: "hq/item/remote"})

	var stores []api.Store
	for _, name := range local.ListNodeNames("hq") {
		stores = append(stores, local.NewNodeClient(name))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	defer cancel()
	readers, ctx := errgroup.WithContext(ctx)
	for _, countRounds := range []roundCounter{countRoundsByStream, countRoundsByType, countRoundsInMergedOrder, countRoundsByListing} {
		readers.Go(func() error { return compareRoundCounts(ctx, stores, countRounds) })
	}
	readers.Go(func() error {
		_, err := countVersions(api.SubscribeStream(ctx, hq, api.ReadStreamRequest{Stream: formatRoundStream(1)}), 1)
		return err
	})
	readers.Go(func() error {
		_, err := countVersions(api.SubscribeEvents(ctx, hq, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: roundStreamPrefix, Types: []string{"T2"}}}), 2)
		return err
	})

	local.Heal(sites...)
	quarter, backupPath := api.Position(*backlogRoundCount*roundStreamCount/4), filepath.Join(t.TempDir(), "hq.backup")
	local.WaitForPosition("hq", "site-01", quarter)
	local.Restart(local.WaitForLeader("hq").Name)
	local.WaitForPosition("hq", "site-01", 2*quarter)
	local.requireSuccess("hq", "backup", backupPath)
	local.WaitForReady(local.ListNodeNames("hq")...)
	local.requireSuccess("hq", "verify")
	local.Restart(local.ListFollowers("hq")[0].Name)

	require.NoError(t, readers.Wait())
	site.awaitWant("remote", api.WantSatisfied)
	hq.awaitOutcomes("succeeded")
	local.requireSuccess("hq", "verify", "--backup", backupPath)
	for _, node := range local.Realm("hq").Nodes {
		harness.WaitUntil(t, func(ctx context.Context) error { return harness.WaitUntilIntact(ctx, node) })
	}
}
