package export

import (
	"cmp"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Request is the data of an event of SERVER/$subscribers/ORIGIN.
type Request struct {
	Origin string `json:"origin"`
	// Realm and ID name the subscriber. An ID has the syntax of a realm name.
	Realm string `json:"realm"`
	ID    string `json:"id"`
	// NeedsBackfill is true if it has a copy that other selections have filtered.
	NeedsBackfill bool `json:"needs_backfill,omitempty"`
	// UntimedEnd and VerbatimEnd are as in selection.
	UntimedEnd  api.Position `json:"untimed_end,omitempty"`
	VerbatimEnd api.Position `json:"verbatim_end,omitempty"`
	// UntimedEndMicros is the commit time at UntimedEnd.
	UntimedEndMicros int64 `json:"untimed_end_micros,omitempty"`
}

func (r Request) subscriber() subscriber { return subscriber(r.Realm + "/" + r.ID) }

func (r Request) validate() error {
	return cmp.Or(api.ValidateRealm(r.Origin), api.ValidateRealm(r.Realm), api.ValidateRealm(r.ID))
}

// NewRequestAppend returns the append that records request in the realm server. Only a subscriber's first one is stored.
func NewRequestAppend(server string, request Request) api.StreamAppend {
	return api.StreamAppend{Stream: server + subscribersName + request.Origin, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{
		{ID: string(request.subscriber()), Type: "SubscriptionRequested", Data: model.Encode(request)},
	}}
}

// hasLostUntimedEnd reports whether the origin was rolled back before request.UntimedEnd while a relay kept request.
// The subscriber may then have placeholders for other events, which its fingerprint does not show.
func (s Snapshot) hasLostUntimedEnd(request Request) (bool, error) {
	if request.UntimedEnd == 0 || request.UntimedEnd > s.End {
		return request.UntimedEnd > s.End, nil
	}
	last, err := s.readEvent(request.UntimedEnd, eventlog.Headers)
	return last.Time.UnixMicro() != request.UntimedEndMicros, err
}

// listSubscribers returns the subscribers with prefix that have a selection at position limit.
func (l *Log) listSubscribers(prefix string, limit api.Position) (subscribers []subscriber, err error) {
	for after := ""; ; {
		streams, err := l.events.ListStreams(l.realm+selectionsName+prefix, after, api.MaxPageEvents, limit)
		for _, info := range streams {
			after = info.Stream
			subscribers = append(subscribers, subscriber(strings.TrimPrefix(after, l.realm+selectionsName)))
		}
		if len(streams) < api.MaxPageEvents {
			return subscribers, err
		}
	}
}
