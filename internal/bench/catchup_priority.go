package bench

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/priority"
)

const (
	alarmNamePrefix   = "bench-alarm/"
	liveAlarmInterval = time.Second
)

// PriorityCatchup has the delays of the priority events of real sites.
type PriorityCatchup struct {
	// PriorityDelaySeconds is the longest time from the heal, or from a later append, until a subscriber at headquarters has the event.
	PriorityDelaySeconds float64 `json:"priority_delay_seconds,omitempty"`
	// LivePriorityDelaySeconds covers only the events that were appended after those of the cut had arrived.
	LivePriorityDelaySeconds float64 `json:"live_priority_delay_seconds,omitempty"`
}

func (p *PriorityCatchup) addDelays(site PriorityCatchup) {
	p.PriorityDelaySeconds = max(p.PriorityDelaySeconds, site.PriorityDelaySeconds)
	p.LivePriorityDelaySeconds = max(p.LivePriorityDelaySeconds, site.LivePriorityDelaySeconds)
}

// listPriorityRules omits the emulated sites, which have no priority streams.
func (s CatchupScenario) listPriorityRules() priority.Rules {
	if s.PriorityBytes == 0 || s.SiteCount == 0 {
		return nil
	}
	rule := api.PrefixRule{Prefixes: []string{"{realm}/" + alarmNamePrefix}}
	for index := range s.SiteCount {
		rule.Realms = append(rule.Realms, fleet.FormatSiteName(index+1))
	}
	return priority.Rules{rule}
}

// alarmStream is the priority stream of one site. Its events have the types and payloads of the site's backlog.
type alarmStream struct {
	*catchupSite
	name     string
	appended []api.NewEvent
}

// appendAlarms ends the backlog with PriorityBytes of priority events.
func (s *catchupSite) appendAlarms() (*alarmStream, error) {
	alarms := &alarmStream{catchupSite: s, name: s.site.name + "/" + alarmNamePrefix + api.NewID()}
	byteCount := 0
	for sample, err := range api.ReplayEvents(s.ctx, s.site.client, s.site.newReplayRequest()) {
		if err != nil {
			return nil, err
		}
		if byteCount >= s.scenario.PriorityBytes || len(alarms.appended) == api.MaxAppendEvents {
			break
		}
		alarms.appended = append(alarms.appended, api.NewEvent{ID: api.NewID(), Type: sample.Type, Data: bytes.Clone(sample.Data), Binary: sample.Binary})
		byteCount += len(sample.Data)
	}
	if len(alarms.appended) == 0 {
		return alarms, nil
	}
	return alarms, alarms.appendEvents(s.ctx, alarms.appended)
}

// appendEvents repeats the append through the faults of the scenario.
func (a *alarmStream) appendEvents(ctx context.Context, events []api.NewEvent) error {
	return fleet.Poll(ctx, func() error {
		_, err := a.site.client.Append(ctx, api.StreamAppend{Stream: a.name, ExpectedVersion: api.AnyVersion, Events: events})
		return err
	})
}

// measureDelays follows the stream at headquarters. Once it has the events of the cut, it appends one at a time until isDrained is closed.
func (a *alarmStream) measureDelays(ctx context.Context, healAt time.Time, isDrained <-chan struct{}) error {
	cutCount, result := len(a.appended), &a.result.PriorityCatchup
	if cutCount == 0 {
		return nil
	}
	version, sentAt := 0, healAt
	for received, err := range api.SubscribeStream(ctx, a.hq.client, api.ReadStreamRequest{Stream: a.name}) {
		if err != nil {
			return err
		}
		if version >= len(a.appended) || received.ID != a.appended[version].ID || !bytes.Equal(received.Data, a.appended[version].Data) {
			return fmt.Errorf("event %d of priority stream %q has ID %q and differs from the appended one", version, a.name, received.ID)
		}
		delay := convertToSeconds(time.Since(sentAt))
		result.PriorityDelaySeconds = max(result.PriorityDelaySeconds, delay)
		if version >= cutCount {
			result.LivePriorityDelaySeconds = max(result.LivePriorityDelaySeconds, delay)
		}
		if version++; version < len(a.appended) {
			continue
		}
		select {
		case <-isDrained:
			return nil
		case <-time.After(liveAlarmInterval):
		}
		next := a.appended[version%cutCount]
		next.ID = api.NewID()
		a.appended = append(a.appended, next)
		sentAt = time.Now()
		if err := a.appendEvents(ctx, []api.NewEvent{next}); err != nil {
			return err
		}
	}
	return nil
}
