package scheduler

import (
	"time"

	"github.com/kolvana/realmlog/api"
)

// maxContactGap is the longest time between two contacts of a link that has stayed up.
const maxContactGap = 30 * time.Second

// contactSample relates the local clock to that of an origin: it committed every event after end later than the local time contactTime.
type contactSample struct {
	end         api.Position
	contactTime time.Time
	// nextCommitTime is that of the first readable event after end. It is zero until readNextCommitTime has found one.
	nextCommitTime time.Time
	// isUnreadable prevents further reads, each of which could take its whole timeout.
	isUnreadable bool
}

func (s *Scheduler) isInContact(mirror api.MirrorStatus) bool {
	return mirror.LastContact != nil && s.environment.RealmTime.Sub(*mirror.LastContact).Abs() <= maxContactGap
}

// recordImportedContact notes that every message of origin up to sample is imported.
func (s *Scheduler) recordImportedContact(origin string, sample contactSample) {
	current := s.backlogs[origin]
	previous := current.imported
	current.imported = sample
	if previous.contactTime.Sub(sample.contactTime) > api.ClockTolerance {
		current.lastGrowth = contactSample{} // The local clock has stepped back.
		return
	}
	if sample.end <= previous.end || sample.contactTime.Sub(previous.contactTime) > maxContactGap {
		return
	}
	// The new events of a filtered mirror may all be hidden. Those of another mirror are read only if a want needs them.
	if !s.topology.Statuses[origin].Filtered || s.readNextCommitTime(origin, &previous) {
		current.lastGrowth = previous
	}
}

// readNextCommitTime reports whether sample has its nextCommitTime. An unreadable event only makes an estimate less exact.
func (s *Scheduler) readNextCommitTime(origin string, sample *contactSample) (found bool) {
	if sample.nextCommitTime.IsZero() && !sample.contactTime.IsZero() && !sample.isUnreadable {
		page, err := s.environment.ReadEvents(api.ReadEventsRequest{Realm: origin, After: api.Cursor(sample.end), History: api.CurrentHistory, Limit: 1, Stale: true})
		sample.isUnreadable = err != nil
		if len(page.Events) > 0 && page.Events[0].Position > sample.end {
			sample.nextCommitTime = page.Events[0].Time
		}
	}
	return !sample.nextCommitTime.IsZero()
}

// estimateAge returns the time since origin committed an unimported message at its own commitTime. The clock of origin may be behind,
// so the result is at most the time since a contact that preceded the message, less the time that origin has counted since its next event.
func (s *Scheduler) estimateAge(origin string, commitTime time.Time) time.Duration {
	now, current := s.environment.RealmTime, s.backlogs[origin]
	age := min(now.Sub(commitTime), now.Sub(current.imported.contactTime))
	for _, sample := range []*contactSample{&current.imported, &current.lastGrowth} {
		if age > time.Second && s.readNextCommitTime(origin, sample) {
			age = min(age, now.Sub(sample.contactTime.Add(commitTime.Sub(sample.nextCommitTime))))
		}
	}
	return max(0, age)
}
