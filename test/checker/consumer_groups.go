package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/kolvana/realmlog/api"
)

// ConsumerGroup is a group at Realm that selects the streams of the run's scope in all its origins.
type ConsumerGroup struct {
	Realm string `json:"realm"`
	Name  string `json:"name"`
}

// Delivery is a page that a member of a consumer group has received.
type Delivery struct {
	Group  string `json:"group"`
	Member string `json:"member"`
	// The member processed the page from Received to Ended, and then acknowledged it unless IsAbandoned.
	Received    time.Duration `json:"received"`
	Ended       time.Duration `json:"ended"`
	IsAbandoned bool          `json:"is_abandoned,omitzero"`
	// LeaseEnd is the earliest time at which the lease that covered the delivery can have expired.
	LeaseEnd time.Duration `json:"lease_end"`
	Spans    []Span        `json:"spans"`
}

// groupStream is the progress of a consumer group in one stream.
type groupStream struct {
	// positions has those of the events, by version, and firstAcknowledged the delivery of each that was acknowledged first.
	positions         []api.Position
	firstAcknowledged []*Delivery
	// last is the latest delivery, and lastVersions has the last version that each member has received.
	last         *Delivery
	lastVersions map[string]int
}

func (h *historyCheck) checkConsumerGroups(realm Realm) error {
	var deliveries []*Delivery
	for _, section := range []Section{SectionDeliveries, SectionFinalDeliveries} {
		if err := readSection(h.directory, realm.Name, section, func(delivery *Delivery) { deliveries = append(deliveries, delivery) }); err != nil {
			return err
		}
	}
	slices.SortStableFunc(deliveries, func(left, right *Delivery) int { return cmp.Compare(left.Received, right.Received) })
	for _, group := range h.manifest.ConsumerGroups {
		if group.Realm != realm.Name {
			continue
		}
		streams := h.listGroupStreams(realm)
		for _, delivery := range deliveries {
			if delivery.Group == group.Name {
				h.checkDelivery(delivery, streams)
			}
		}
		for name, stream := range streams {
			// An append whose outcome was unknown may commit after the last member has ended.
			origin, _ := api.SplitStream(name.Value())
			if version := slices.Index(stream.firstAcknowledged, nil); version >= 0 && stream.positions[version] <= h.manifest.GroupEnds[origin] {
				h.addViolation(PromiseGroupDelivery, "group %s has not acknowledged version %d of stream %s", group.Name, version, name.Value())
			}
		}
	}
	return nil
}

func (h *historyCheck) listGroupStreams(realm Realm) map[unique.Handle[string]]*groupStream {
	streams := map[unique.Handle[string]]*groupStream{}
	for origin, log := range h.logs {
		if origin != realm.Name && !slices.Contains(realm.Mirrors, origin) {
			continue
		}
		prefix := origin + "/" + h.manifest.Scope + "/"
		for index, event := range log.attributes {
			if !strings.HasPrefix(event.stream.Value(), prefix) || !h.exported.hasStream(realm.Name, event.stream.Value()) {
				continue
			}
			if streams[event.stream] == nil {
				streams[event.stream] = &groupStream{lastVersions: map[string]int{}}
			}
			stream := streams[event.stream]
			stream.positions, stream.firstAcknowledged = append(stream.positions, api.Position(index+1)), append(stream.firstAcknowledged, nil)
		}
	}
	return streams
}

func (h *historyCheck) checkDelivery(delivery *Delivery, streams map[unique.Handle[string]]*groupStream) {
	kind, _, _ := strings.Cut(delivery.Member, "-")
	h.addCount(kind+":group_page", 1)
	for _, span := range delivery.Spans {
		log, checksum := h.logs[span.Origin], uint64(0)
		for position := span.Position; position <= span.lastPosition(); position++ {
			if log == nil || position == 0 || position > log.end() || streams[log.attributes[position-1].stream] == nil {
				h.addViolation(PromiseGroupDelivery, "position %d of %s is not a selected event: %+v", position, span.Origin, *delivery)
				return
			}
			checksum += log.fingerprints[position-1]
			name := log.attributes[position-1].stream
			h.checkDeliveredEvent(delivery, name.Value(), streams[name], position)
		}
		if checksum != span.Checksum {
			h.addViolation(PromiseGroupDelivery, "member %s has received events that differ from the log: %+v", delivery.Member, span)
		}
	}
}

func (h *historyCheck) checkDeliveredEvent(delivery *Delivery, name string, stream *groupStream, position api.Position) {
	version, _ := slices.BinarySearch(stream.positions, position)
	if previous, isKnown := stream.lastVersions[delivery.Member]; version > 0 && (!isKnown || previous != version-1) {
		if earlier := stream.firstAcknowledged[version-1]; earlier == nil || earlier.Ended > delivery.Received {
			h.addViolation(PromiseGroupOrder, "member %s has received version %d of stream %s at %v, before the previous one was acknowledged", delivery.Member, version, name, delivery.Received)
		}
	}
	// A paused node can answer after the lease has expired.
	if delivery.Received < delivery.LeaseEnd {
		if last := stream.last; last != nil && last.Member != delivery.Member && delivery.Received < min(last.Ended, last.LeaseEnd) {
			h.addViolation(PromiseGroupOwner, "members %s and %s both process stream %s at %v", last.Member, delivery.Member, name, delivery.Received)
		}
		stream.last = delivery
	}
	stream.lastVersions[delivery.Member] = version
	first := stream.firstAcknowledged[version]
	if first != nil || delivery.IsAbandoned {
		h.addCount("group_repeated_events", 1)
	}
	if !delivery.IsAbandoned && (first == nil || delivery.Ended < first.Ended) {
		stream.firstAcknowledged[version] = delivery
	}
}
