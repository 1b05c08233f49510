package fault

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
	"github.com/kolvana/realmlog/test/hoststall"
)

const (
	probeInterval = 500 * time.Millisecond
	// probeEventBytes exceeds the largest message that the fault lost_large_messages delivers.
	probeEventBytes = 2 << 10
	probeStream     = "/probe"
)

var probeJob = api.Job{Name: "probe", Partition: "probe/{key}", Command: []string{"true"}}

// probe is one kind of request through one path, and its results.
type probe struct {
	name string
	send func(context.Context) error

	mutex sync.Mutex
	// successTimes count from the start of runProbes, without the stalls of the host.
	successTimes []time.Duration
	failures     []probeFailure
}

type probeFailure struct {
	returnTime time.Duration
	err        error
}

// probeSet sends requests through the healthy nodes of the realm with a fault, and through its linked realm.
type probeSet struct {
	probes []*probe
	// acknowledgedIDs has the owning realm by event ID.
	acknowledgedIDs sync.Map
}

func newProbeSet(local *harness.Fleet, faultyRealm, linkedRealm string, healthy []*fleet.Node) *probeSet {
	s, linked := new(probeSet), local.NewClient(linkedRealm)
	addProbe := func(name string, send func(context.Context) error) {
		s.probes = append(s.probes, &probe{name: name, send: send})
	}
	for _, node := range healthy {
		// A client's reads wait for its own forwarded appends, so forwarding has a client of its own.
		direct, forwarding := local.NewNodeClient(node.Name), local.NewNodeClient(node.Name)
		addProbe("appends through "+node.Name, s.newAppendSender(direct, faultyRealm))
		addProbe("shipping from "+node.Name, s.newShippingSender(direct, linked, faultyRealm))
		addProbe("shipping to "+node.Name, s.newShippingSender(linked, direct, linkedRealm))
		addProbe("forwarding from "+node.Name, s.newAppendSender(forwarding, linkedRealm))
		addProbe("builds through "+node.Name, newBuildSender(direct, faultyRealm))
	}
	addProbe("forwarding from "+linkedRealm, s.newAppendSender(local.NewClient(linkedRealm), faultyRealm))
	addProbe("builds for "+linkedRealm, newBuildSender(linked, faultyRealm))
	addProbe("builds in "+linkedRealm, newBuildSender(local.NewNodeClient(healthy[0].Name), linkedRealm))
	return s
}

func (s *probeSet) appendRandomEvent(ctx context.Context, writer *client.Client, owner string, dataBytes int) (api.AppendResult, error) {
	event := api.NewEvent{ID: rand.Text(), Type: "Probed", Data: make([]byte, dataBytes), Binary: true}
	_, _ = rand.Read(event.Data)
	results, err := writer.Append(ctx, api.StreamAppend{Stream: owner + probeStream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{event}})
	if err != nil {
		return api.AppendResult{}, err
	}
	s.acknowledgedIDs.Store(event.ID, owner)
	return results[0], nil
}

func (s *probeSet) newAppendSender(writer *client.Client, owner string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := s.appendRandomEvent(ctx, writer, owner, probeEventBytes)
		return err
	}
}

// newShippingSender succeeds once reader, which is in another realm, returns a new event of owner.
func (s *probeSet) newShippingSender(writer, reader *client.Client, owner string) func(context.Context) error {
	return func(ctx context.Context) error {
		result, err := s.appendRandomEvent(ctx, writer, owner, probeEventBytes)
		if err != nil {
			return fmt.Errorf("append: %w", err)
		}
		page, err := reader.ReadStream(ctx, api.ReadStreamRequest{Stream: result.Stream, From: &result.LastVersion, Limit: 1, MinPosition: result.Position})
		if err == nil && len(page.Events) == 0 {
			return fmt.Errorf("the mirror of %s lacks version %d", result.Stream, result.LastVersion)
		}
		return err
	}
}

// newBuildSender succeeds once a want for a new partition of owner is satisfied.
func newBuildSender(requester *client.Client, owner string) func(context.Context) error {
	return func(ctx context.Context) error {
		want, err := requester.CreateWant(ctx, api.CreateWantRequest{Partition: owner + "/probe/" + rand.Text()})
		if err != nil {
			return fmt.Errorf("create a want: %w", err)
		}
		if want, err = requester.GetWant(ctx, api.GetRequest{ID: want.ID, Wait: true}); err == nil && want.State != api.WantSatisfied {
			return fmt.Errorf("want %s is %s: %s", want.ID, want.State, want.Message)
		}
		return err
	}
}

// runProbes starts each probe every probeInterval for duration, whether or not its earlier calls have returned.
// No time counts while the host stalls, so the stalls prolong the run, by at most harness.Timeout. It returns the counted time.
func (s *probeSet) runProbes(t *testing.T, duration time.Duration) (end time.Duration) {
	start := time.Now()
	monitor, err := hoststall.StartWithSteal(t.TempDir(), start)
	require.NoError(t, err)
	readClock := func() time.Duration {
		elapsed := time.Since(start)
		return elapsed - monitor.ListStalls().SumBetween(0, elapsed)
	}
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), duration+harness.Timeout)
	for ; ctx.Err() == nil && readClock() < duration; _ = notify.Sleep(ctx, min(probeInterval, duration-readClock())) {
		timeout := monitor.ListStalls().ExtendTimeout(maxInterruption, time.Since(start))
		for _, p := range s.probes {
			calls.Go(func() { p.recordResult(callWithTimeout(ctx, timeout, p.send), readClock) })
		}
	}
	end = min(readClock(), duration)
	cancel()
	calls.Wait()
	t.Logf("the host has stalled for %.1f s", monitor.ListStalls().SumBetween(0, time.Since(start)).Seconds())
	assert.NoError(t, monitor.Stop())
	return end
}

func (p *probe) recordResult(err error, readClock func() time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.successTimes = append(p.successTimes, readClock())
	} else {
		p.failures = append(p.failures, probeFailure{readClock(), err})
	}
}

// checkInterruptions fails for the first period without a success that ends after recoveryTimeout and exceeds maxInterruption.
// It returns the longest period without a success.
func (p *probe) checkInterruptions(recoveryTimeout, end time.Duration) (longest time.Duration, err error) {
	var previous time.Duration
	for _, next := range append(slices.Clone(p.successTimes), end) {
		if err == nil && next > recoveryTimeout && next-previous > maxInterruption {
			var lastError error
			for _, failure := range p.failures {
				if failure.returnTime < next {
					lastError = failure.err
				}
			}
			err = errors.Join(fmt.Errorf("%s: no success from %.1f s to %.1f s of the fault", p.name, previous.Seconds(), next.Seconds()), lastError)
		}
		previous, longest = next, max(longest, next-previous)
	}
	return longest, err
}

// requireAcknowledgedEvents requires that reader replays every acknowledged event of the probes.
func (s *probeSet) requireAcknowledgedEvents(t *testing.T, reader *client.Client) {
	replayedIDs := map[string]bool{}
	for event, err := range api.ReplayEvents(t.Context(), reader, api.ReadEventsRequest{}) {
		require.NoError(t, err)
		replayedIDs[event.ID] = true
	}
	for id, owner := range s.acknowledgedIDs.Range {
		require.True(t, replayedIDs[id.(string)], "the replay lacks the acknowledged event %s of %s", id, owner)
	}
}

func TestProbeCheckDetectsLateAndUnstableRecoveries(t *testing.T) {
	for name, c := range map[string]struct {
		successSeconds []time.Duration
		expectedError  string
	}{
		"recovery at the timeout":  {[]time.Duration{10, 14, 18, 22, 26}, ""},
		"recovery after it":        {[]time.Duration{1, 11, 14, 18, 22, 26}, "from 1.0 s to 11.0 s"},
		"second interruption":      {[]time.Duration{3, 7, 11, 16, 20, 24, 28}, "from 11.0 s to 16.0 s"},
		"interruption to the end":  {[]time.Duration{10, 14, 18, 22, 25}, "from 25.0 s to 30.0 s"},
		"no success in the period": {nil, "from 0.0 s to 30.0 s"},
	} {
		t.Run(name, func(t *testing.T) {
			p := new(probe)
			for _, seconds := range c.successSeconds {
				p.successTimes = append(p.successTimes, seconds*time.Second)
			}
			if _, err := p.checkInterruptions(defaultRecoveryTimeout, lastingFaultDuration); c.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.expectedError)
			}
		})
	}
}
