package system

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	clientTimeout = 8 * time.Second
	// activeStreamCount streams of a realm are in use at a time. They change as its log grows.
	activeStreamCount = 12
	// blockBytes of data seal a block, which keeps blocks short in events.
	blockBytes      = 256 << 10
	eventsPerStream = 30
)

var eventTypes = []string{"Reading", "Reading", "Reading", "Alarm"}

func ignoreAnswer([]api.AppendResult, error) {}

// sendAppend makes one attempt through a random node of r, and calls done exactly once.
func (r *realm) sendAppend(appends []api.StreamAppend, timeout time.Duration, done api.AppendCallback) {
	r.sendAppendTo(r.drawServer(), appends, timeout, done)
}

// sendAppendTo takes nil as entry for a node that is down.
func (r *realm) sendAppendTo(entry *server, appends []api.StreamAppend, timeout time.Duration, done api.AppendCallback) {
	f, request := r.fleet, plan.ForwardRequest{Appends: slices.Clone(appends)}
	// The metadata, which a retry may change, makes the command of each attempt unique.
	metadata := []byte(f.generateID())
	for index := range request.Appends {
		if part := &request.Appends[index]; len(part.Events) > 0 {
			part.Events = slices.Clone(part.Events)
			part.Events[0].Metadata = metadata
		}
	}
	owner, sent := f.findRealm(request.Owner()), &attempt{appends: request.Appends}
	owner.history.attempts[string(machine.EncodeAppend(sent.appends))] = sent
	var once sync.Once
	f.After(timeout, func() {
		once.Do(func() { done(nil, api.Errorf(api.CodeOutcomeUnknown, "no answer within %v", timeout)) })
	})
	receiveAnswer := func(results []api.AppendResult, err error) {
		sent.answer = &outcome{code: api.CodeOf(err), results: results}
		owner.history.checkAnswer(sent)
		f.countAnswer(*sent.answer, owner != r)
		if !f.DrawBool(f.answerLossProbability) {
			f.After(r.Network.Latency, func() { once.Do(func() { done(results, err) }) })
		}
	}
	if entry != nil {
		entry.schedule(r.Network.DrawDelay(), func() { entry.shipper.routeAppend(request, receiveAnswer) })
	} else {
		receiveAnswer(nil, api.Errorf(api.CodeUnavailable, "the connection was refused"))
	}
}

func (f *fleet) countAnswer(answer outcome, isForwarded bool) {
	name := "append/" + cmp.Or(string(answer.code), "ok")
	if len(answer.results) > 0 && answer.results[0].Duplicate {
		name = "append/duplicate"
	}
	if isForwarded {
		name = "forwarded_" + name
	}
	f.counts[name]++
	f.recordTrace(name)
}

// retryAppend repeats appends until it is acknowledged or in conflict, and then calls done.
func (r *realm) retryAppend(appends []api.StreamAppend, done func(error)) {
	r.sendAppend(appends, clientTimeout, func(_ []api.AppendResult, err error) {
		if err == nil || model.IsConflict(err) {
			done(err)
		} else {
			r.Scheduler.After(200*time.Millisecond, func() { r.retryAppend(appends, done) })
		}
	})
}

// requireAppend runs until a new event of dataBytes is acknowledged.
func (r *realm) requireAppend(dataBytes int) {
	isAcknowledged := false
	var sendNewAppend func()
	sendNewAppend = func() {
		r.retryAppend(r.newAppend(dataBytes), func(err error) {
			isAcknowledged = err == nil
			if api.CodeOf(err) == api.CodeEventIDExpired {
				sendNewAppend()
			}
		})
	}
	sendNewAppend()
	r.waitUntil("availability: an append is acknowledged", func() bool { return isAcknowledged })
}

func (r *realm) newAppend(dataBytes int) []api.StreamAppend {
	return []api.StreamAppend{{Stream: r.name + "/probe", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{r.fleet.newEvent(dataBytes)}}}
}

func (f *fleet) newEvent(paddingBytes int) api.NewEvent {
	padding := make([]byte, paddingBytes)
	for index := range padding[:min(paddingBytes, 4000)] {
		padding[index] = byte(f.Random.Uint32())
	}
	data := append(fmt.Appendf(nil, `{"value":%d}`, f.Random.IntN(1000)), padding...)
	return api.NewEvent{ID: f.generateID(), Type: simulation.DrawItem(f.Scheduler, eventTypes...), Data: data, Binary: paddingBytes > 0}
}

func (h *history) drawStream() string {
	return fmt.Sprintf("%s/sensor-%d", h.realm, len(h.events)/eventsPerStream+h.Random.IntN(activeStreamCount))
}

func (h *history) drawNewAppend() (appends []api.StreamAppend) {
	for range simulation.DrawItem(h.Scheduler, 1, 1, 1, 3) {
		part := api.StreamAppend{Stream: h.drawStream()}
		if slices.ContainsFunc(appends, func(other api.StreamAppend) bool { return other.Stream == part.Stream }) {
			continue
		}
		last := h.findLastVersion(part.Stream)
		part.ExpectedVersion = simulation.DrawItem(h.Scheduler, last, last, last, last+1, api.AnyVersion, api.AnyVersion, api.AnyVersion, api.StreamExists)
		eventCount := max(1-len(appends), simulation.DrawItem(h.Scheduler, 0, 1, 1, 1, 2, 12))
		for index := range eventCount {
			added := h.newEvent(0)
			if h.DrawBool(0.03) {
				added = h.newEvent(simulation.DrawItem(h.Scheduler, simulation.SmallMessageBytes, simulation.SmallMessageBytes, simulation.SmallMessageBytes, blockBytes))
			}
			added.Seal = index == eventCount-1 && h.DrawBool(0.01)
			part.Events = append(part.Events, added)
		}
		appends = append(appends, part)
	}
	return appends
}

// drawRetry returns an earlier append of any age, sometimes with a change that makes it a conflict.
func (r *realm) drawRetry() []api.StreamAppend {
	f := r.fleet
	appends := slices.Clone(simulation.DrawItem(f.Scheduler, r.sentAppends[max(0, len(r.sentAppends)-simulation.DrawItem(f.Scheduler, 5, math.MaxInt)):]...))
	if first := &appends[0]; f.DrawBool(0.2) {
		changed := f.newEvent(0)
		if f.DrawBool(0.5) {
			changed.ID, first.Events = first.Events[0].ID, first.Events[1:]
		}
		first.Events = append([]api.NewEvent{changed}, first.Events...)
	}
	return appends
}

// sendRequest sends a random append or read, most often for the streams of r.
func (r *realm) sendRequest() {
	f, owner := r.fleet, r
	if f.DrawBool(0.4) {
		owner = simulation.DrawItem(f.Scheduler, f.realms...)
	}
	switch {
	case f.DrawBool(0.45):
		if reader := r.drawServer(); reader != nil {
			reader.startRead(owner)
		}
	case len(owner.sentAppends) > 0 && f.DrawBool(0.3):
		r.sendAppend(owner.drawRetry(), clientTimeout, ignoreAnswer)
	default:
		appends := owner.history.drawNewAppend()
		owner.sentAppends = append(owner.sentAppends, appends)
		r.sendAppend(appends, clientTimeout, ignoreAnswer)
	}
}
