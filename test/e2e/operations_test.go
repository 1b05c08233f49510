package e2e

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

var (
	operationsSeed     = flag.Uint64("operations.seed", 0, "seed of TestRandomOperations; 0 selects a new one")
	operationsDuration = flag.Duration("operations.duration", 0, "time during which TestRandomOperations starts operations; 0 skips it")
	operationsNames    = flag.String("operations.names", "", "comma-separated operations of TestRandomOperations; empty selects all")
)

// operatedFleet undergoes operations, none of which may change what its nodes answer.
type operatedFleet struct {
	archiveFleet
	random *rand.Rand
	model  atomic.Pointer[eventModel]
	// forkArchives has the events of each archive of a resolved fork.
	forkArchives map[string][]string
	answerCount  atomic.Int64
	archiveCount int
	// hasAbandonedHistory is set once a restore of headquarters has omitted events that the archive may have.
	hasAbandonedHistory bool
	// absentSites have not answered the last restore of headquarters, so they may have events that it has lost.
	absentSites []string
	// hasLateEvents is set once the sites' copies of headquarters are no longer in the order of its positions.
	hasLateEvents atomic.Bool
	// exportPositions has, while the sites fetch an interruption of their export, the position at which it resumes for each.
	exportPositions atomic.Pointer[map[string]api.Position]
	// restoredRealms may have shorter mirrors than the model. Each read holds readMutex, which guards them.
	restoredRealms []string
	readMutex      sync.RWMutex
	// exportedPrefix selects the events of headquarters that sites have.
	exportedPrefix string
	// consumer resumes with its token after each operation, and has received consumed.
	consumer api.ReadEventsRequest
	consumed eventModel
	// groupVersions has, for each consumer group, the next version of each stream.
	groupVersions map[api.ShardKey]map[string]api.Version
	// groupTokens has what the member of each group has processed.
	groupTokens map[api.ShardKey]api.Token
}

// TestRandomOperations combines restores, forks, lost disks and membership changes with placement and retention.
func TestRandomOperations(t *testing.T) {
	if *operationsDuration == 0 {
		t.Skip("requires -operations.duration")
	}
	for name, hasRetention := range map[string]bool{"placement": false, "retention": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			local := startOperatedFleet(t, cmp.Or(*operationsSeed, uint64(rand.Uint32())), hasRetention)
			local.groupVersions = map[api.ShardKey]map[string]api.Version{api.ShardByOrigin: {}, api.ShardByStream: {}}
			local.groupTokens = map[api.ShardKey]api.Token{}
			names := slices.Sorted(maps.Keys(local.listOperations()))
			if *operationsNames != "" {
				names = strings.Split(*operationsNames, ",")
			}
			for start := time.Now(); time.Since(start) < *operationsDuration && !t.Failed(); {
				local.runOperations(traffic.ChooseItem(local.random, names...))
			}
		})
	}
}

func TestReadsAreUnchangedByOperationsOnPlacedAndDeletedLogs(t *testing.T) {
	t.Parallel()
	startOperatedFleet(t, 2, true).runOperations("fork", "hq-from-archive")
}

func startOperatedFleet(t *testing.T, seed uint64, hasRetention bool) *operatedFleet {
	options := harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 5}, Mirrors: map[string][]string{"site-02": {placedSite}}}
	if seed%2 == 1 {
		options.HQNodes, options.HQStorageNodes = 3, 4
	}
	if seed%8 >= 4 {
		options.Nodes = 3
	}
	exportedPrefix := "hq/"
	if seed%4 >= 2 {
		exportedPrefix = fleet.HQ + modelStreamPrefix + "1"
	}
	options.HQExports = []string{exportedPrefix}
	if hasRetention {
		options.ArchiveURL = "file://" + harness.CreateFleetDirectory(t)
	}
	options.ConfigureNode = func(config *node.Config) {
		placeEveryMirror(config)
		if hasRetention {
			config.Retention = store.RetentionConfig{MaxBytes: store.MinRetentionBytes, MaxAge: time.Millisecond}
		}
	}
	t.Logf("seed %d, fleet %+v", seed, options.Shape)
	f := &operatedFleet{random: rand.New(rand.NewPCG(seed, 0)), forkArchives: map[string][]string{}, exportedPrefix: exportedPrefix, consumed: eventModel{}}
	f.consumer.Filter.StreamPrefix = "*" + modelStreamPrefix
	f.archiveFleet = archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, options)}, url: options.ArchiveURL}
	f.model.Store(&eventModel{})
	f.extendModel()
	var readers sync.WaitGroup
	for range 3 {
		random := traffic.DeriveRandom(f.random)
		readers.Go(func() { f.readContinuously(random) })
	}
	t.Cleanup(func() {
		readers.Wait()
		t.Logf("%d events, %d checked reads", len(slices.Concat(slices.Collect(maps.Values(*f.model.Load()))...)), f.answerCount.Load())
		if t.Failed() {
			f.logStatuses()
		}
	})
	return f
}

func (f *operatedFleet) logStatuses() {
	ctx, cancel := context.WithTimeout(context.Background(), harness.Timeout)
	defer cancel()
	for _, member := range f.Nodes() {
		status, err := member.FetchStatus(ctx)
		f.t.Logf("node %s: ready %t, detail %q, error %v", member.Name, status.Ready, status.Detail, err)
	}
}

// runOperations follows each operation with further events, and with reads that every node must answer.
func (f *operatedFleet) runOperations(names ...string) {
	for _, name := range names {
		f.t.Logf("%s %s", time.Now().UTC().Format("15:04:05.000"), name)
		f.listOperations()[name]()
		f.extendModel()
		for _, member := range f.Nodes() {
			f.WaitForReady(member.Name)
			for range 3 {
				f.requireRandomRead(member, f.random.Uint64())
			}
		}
		f.resumeConsumer()
		f.resumeGroups()
		for archiveName, expected := range f.forkArchives {
			require.True(f.t, slices.Equal(expected, f.listEventIDs(archiveName)), "archive %s has changed", archiveName)
		}
	}
}

func (f *operatedFleet) resumeConsumer() {
	for reader, page := f.NewClient(fleet.HQ), (api.EventPage{}); !page.End; f.consumer.Advance(page) {
		page = requireAnswer(f.t, reader.ReadEvents, f.consumer)
		for _, stored := range page.Events {
			realm, _ := api.SplitStream(stored.Stream)
			f.consumed[realm] = append(f.consumed[realm], stored)
		}
	}
	for origin, events := range *f.model.Load() {
		require.NoError(f.t, compareEvents(events, func(*api.Event) bool { return true }, f.consumed[origin], false), origin)
	}
}

// extendModel appends to every realm, and returns once each mirror has the events.
func (f *operatedFleet) extendModel() { f.publishModel(f.appendToAllRealms()) }

func (f *operatedFleet) allocateArchiveName() string {
	f.archiveCount++
	return fmt.Sprint("replaced-", f.archiveCount)
}

func (f *operatedFleet) appendToAllRealms() eventModel {
	model := maps.Clone(*f.model.Load())
	for _, realm := range f.Realms() {
		writer := f.NewClient(realm.Name)
		for range 1 + f.random.IntN(5) {
			model[realm.Name] = append(slices.Clip(model[realm.Name]), f.appendModelEvents(writer, realm.Name)...)
		}
	}
	return model
}

func (f *operatedFleet) publishModel(model eventModel) {
	f.resolveForksOfAbsentSites()
	for _, site := range f.Sites() {
		f.WaitForMirror(fleet.HQ, site.Name)
		f.WaitForMirror(site.Name, fleet.HQ)
	}
	f.WaitForMirror("site-02", placedSite)
	f.readMutex.Lock()
	defer f.readMutex.Unlock()
	f.model.Store(&model)
	f.restoredRealms = nil
}

func (f *operatedFleet) setRestoredRealms(realms ...string) {
	f.readMutex.Lock()
	defer f.readMutex.Unlock()
	f.restoredRealms = realms
}

func (f *operatedFleet) appendModelEvents(writer *client.Client, realm string) (events []api.Event) {
	var appends []api.StreamAppend
	for _, streamNumber := range f.random.Perm(300)[:1+f.random.IntN(60)] {
		appended := api.StreamAppend{Stream: fmt.Sprintf("%s%s%03d", realm, modelStreamPrefix, streamNumber), ExpectedVersion: api.AnyVersion}
		for range 1 + f.random.IntN(15) {
			event := newIncompressibleEvent(f.random, 0, time.Time{})
			appended.Events = append(appended.Events, api.NewEvent{
				ID: workload.NewEventID(f.random), Type: fmt.Sprint("Type", f.random.IntN(1+f.random.IntN(20))), Binary: true, Data: slices.Clone(event.Data[:1+f.random.IntN(1500)]),
			})
		}
		appends = append(appends, appended)
	}
	results, err := appendUntilAnswered(f.t.Context(), writer, appends...)
	require.NoError(f.t, err)
	for index, result := range results {
		for offset, event := range appends[index].Events {
			position := result.Position - api.Position(len(appends[index].Events)-1-offset)
			events = append(events, api.Event{NewEvent: event, Stream: result.Stream, Version: result.FirstVersion + api.Version(offset), Position: position})
		}
	}
	page := requireAnswer(f.t, writer.ReadEvents, api.ReadEventsRequest{Realm: realm, After: api.Cursor(events[0].Position - 1), History: results[0].History, Limit: 1})
	for index := range events {
		events[index].Time, events[index].History = page.Events[0].Time, results[0].History
	}
	return events
}

func (f *operatedFleet) checkRandomRead(ctx context.Context, member *fleet.Node, seed uint64) error {
	f.readMutex.RLock()
	defer f.readMutex.RUnlock()
	reader, err := client.New(client.Config{Endpoints: []string{member.GRPCAddress}, DisableDiscovery: true, RetryTimeout: time.Second})
	if err != nil {
		return err
	}
	defer reader.Close()
	model := *f.model.Load()
	if realm := fleet.ExtractRealmName(member.Name); slices.Contains(f.restoredRealms, realm) {
		model = eventModel{realm: model[realm]}
	} else if realm != fleet.HQ {
		exported := slices.DeleteFunc(slices.Clone(model[fleet.HQ]), func(stored api.Event) bool { return !strings.HasPrefix(stored.Stream, f.exportedPrefix) })
		model = eventModel{realm: model[realm], placedSite: model[placedSite], fleet.HQ: exported}
	}
	hasLateEvents := f.hasLateEvents.Load() && fleet.ExtractRealmName(member.Name) != fleet.HQ
	mayLackExport := f.mayLackExport(ctx, member)
	if err := model.checkRandomRead(ctx, rand.New(rand.NewPCG(seed, 0)), reader, hasLateEvents); err != nil {
		if mayLackExport && api.CodeOf(err) == api.CodePermissionDenied {
			f.t.Logf("node %s lacks the resumed export: %v", member.Name, err)
			return nil
		}
		return fmt.Errorf("%s node %s: %w", time.Now().UTC().Format("15:04:05.000"), member.Name, err)
	}
	f.answerCount.Add(1)
	return nil
}

func (f *operatedFleet) requireRandomRead(member *fleet.Node, seed uint64) {
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		err := f.checkRandomRead(ctx, member, seed)
		require.True(f.t, f.isPermitted(member, err), "%v", err)
		if f.exportedPrefix != "hq/" && api.CodeOf(err) == api.CodeEventsDeleted && strings.Contains(err.Error(), `events of realm "hq"`) {
			return nil // No uplink supplies the deleted part of a filtered copy.
		}
		return err
	})
}

func (f *operatedFleet) readContinuously(random *rand.Rand) {
	for ctx := f.t.Context(); notify.Sleep(ctx, 20*time.Millisecond) == nil; {
		member := traffic.ChooseItem(random, f.Nodes()...)
		if err := f.checkRandomRead(ctx, member, random.Uint64()); !f.isPermitted(member, err) && ctx.Err() == nil {
			f.t.Error(err)
			return
		}
	}
}

func (f *operatedFleet) isPermitted(member *fleet.Node, err error) bool {
	isDeletedAtSite := f.url != "" && api.CodeOf(err) == api.CodeEventsDeleted && fleet.ExtractRealmName(member.Name) != fleet.HQ
	refusal, _ := errors.AsType[*api.Error](err)
	hasPassedFork := refusal != nil && refusal.Lost != nil && refusal.Lost.Archive != ""
	return err == nil || !errors.Is(err, errWrongAnswer) && (api.IsTransient(err) || isDeletedAtSite || hasPassedFork)
}
