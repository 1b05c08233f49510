package consumergroup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

// deliveryOracle is the application of all members. It checks ownership and order at each delivery.
type deliveryOracle struct {
	t     *testing.T
	mutex sync.Mutex
	// processors has the member that is processing each stream, and processedCounts its count of processed events.
	processors      map[string]string
	processedCounts map[string]api.Version
	// tokens, unless it is nil, is committed with processedCounts. No event may then be repeated.
	tokens map[int]api.Token
}

func (o *deliveryOracle) loadTokens(context.Context, []int) (map[int]api.Token, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.tokens), nil
}

// processPage takes less than the time that a lease has left at a delivery. It processes nothing if ctx ends meanwhile.
func (o *deliveryOracle) processPage(ctx context.Context, id string, page Page) error {
	o.mutex.Lock()
	for _, event := range page.Events {
		assert.Contains(o.t, []string{"", id}, o.processors[event.Stream], "%s has two owners", event.Stream)
		o.processors[event.Stream] = id
	}
	o.mutex.Unlock()
	err := notify.Sleep(ctx, time.Duration(page.Events[0].Cursor%20)*100*time.Millisecond)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.processors, func(_, processor string) bool { return processor == id })
	if err != nil {
		return err
	}
	for _, event := range page.Events {
		next := o.processedCounts[event.Stream]
		assert.True(o.t, event.Version == next || event.Version < next && o.tokens == nil, "%s: version %d instead of %d", event.Stream, event.Version, next)
		o.processedCounts[event.Stream] = max(next, event.Version+1)
	}
	if o.tokens != nil {
		maps.Copy(o.tokens, page.Tokens())
	}
	return nil
}

func (o *deliveryOracle) runMember(ctx context.Context, member *Member) {
	defer member.Close()
	for page, err := range member.ReadPages(ctx) {
		if ctx.Err() == nil && assert.NoError(o.t, err) && o.processPage(ctx, member.ID(), page) == nil {
			member.Acknowledge(page.Events[len(page.Events)-1])
		}
	}
}

func (o *deliveryOracle) runPoller(ctx context.Context, store api.Store, settings api.GroupSettings) {
	var receipt Receipt
	for poller := (Poller{Store: store, Group: groupName, MemberID: "none"}); notify.Sleep(ctx, retryInterval) == nil; {
		result, err := poller.Poll(ctx, PollRequest{Receipt: receipt, Limit: 20, Wait: api.Duration(5 * time.Second)})
		if api.CodeOf(err) == api.CodeNotFound {
			if joined, _, err := JoinPoller(ctx, store, groupName, Options{GroupSettings: settings, MemberName: "poller"}); err == nil {
				poller = joined
			}
		} else if len(result.Events) > 0 && o.processPage(ctx, poller.MemberID, Page{Events: result.Events}) == nil {
			receipt = result.Receipt
		}
	}
}

func TestRandomFaultsKeepOneOwnerAndTheOrderOfEachStream(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			runForEachShardKey(t, func(_ *testing.T, f *fixture) { f.simulateFaults(seed) })
		})
	}
}

// simulateFaults stores the tokens in the application for an odd seed, and adds pollers for an even one.
func (f *fixture) simulateFaults(seed uint64) {
	const memberCount, stepCount = 4, 600
	random := rand.New(rand.NewPCG(seed, 0))
	oracle := &deliveryOracle{t: f.t, processors: map[string]string{}, processedCounts: map[string]api.Version{}}
	f.options.ShardCount, f.options.Limit, f.options.Types = 1+random.IntN(9), 1+random.IntN(30), []string{"Reading"}
	if seed%2 == 1 {
		oracle.tokens, f.options.LoadTokens = map[int]api.Token{}, oracle.loadTokens
	}
	connections, stops := make([]*connection, memberCount), make([]context.CancelFunc, memberCount)
	startMember := func(index int) {
		var ctx context.Context
		ctx, stops[index] = context.WithCancel(f.t.Context())
		connections[index] = &connection{Store: f.hq}
		if oracle.tokens == nil && random.IntN(2) == 0 {
			go oracle.runPoller(ctx, connections[index], f.options.GroupSettings)
			return
		}
		member, err := Join(ctx, connections[index], groupName, f.options)
		require.NoError(f.t, err)
		go oracle.runMember(ctx, member)
	}
	for index := range memberCount {
		startMember(index)
	}
	for range stepCount {
		f.appendEvent(f.sites[random.IntN(len(f.sites))], random.IntN(4))
		switch index := random.IntN(memberCount); random.IntN(60) {
		case 0:
			connections[index].isCut.Store(true)
			fallthrough
		case 1:
			stops[index]()
			startMember(index)
		case 2, 3, 4:
			connections[index].isCut.Store(random.IntN(2) == 0)
		case 5, 6:
			connections[index].losesAnswers.Store(random.IntN(2) == 0)
		case 7:
			f.addSites(1)
		case 8:
			time.Sleep(settleTime)
		}
		time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
	}
	for _, healed := range connections {
		healed.isCut.Store(false)
		healed.losesAnswers.Store(false)
	}
	require.Eventually(f.t, func() bool { return f.describeGroup().LagEvents == 0 }, time.Hour, settleTime)
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	processedCount := 0
	for _, count := range oracle.processedCounts {
		processedCount += int(count)
	}
	require.Equal(f.t, stepCount, processedCount)
}
