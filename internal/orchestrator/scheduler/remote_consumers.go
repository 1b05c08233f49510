package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// Continuous arrivals in one realm would cancel every run of a long consumer in another. While a run repeats one that a taint has canceled,
// its realm therefore keeps reserving the inputs in other realms. Their owner delays a rebuild for that, unless a want awaits it.
// A reservation is only in memory and ends by itself, so a cut delays a rebuild by at most reservationDuration per realm on the path.

const (
	reservationInterval = 10 * time.Second
	reservationDuration = 25 * time.Second
	// maxRemoteReservations bounds the partitions that other realms have reserved.
	maxRemoteReservations = 50_000
)

var reservationKey = model.Key{Kind: model.KindScheduler, Name: "reservations"}

// reservation is another realm's request for the instance of the run runID. It ends at the monotonic time end.
type reservation struct {
	runID string
	end   time.Duration
}

// reserveRemoteInputs sends one message to each realm in contact that has an ancestor of a repeated run or of a reserved instance.
// The recorded inputs have no cycle, so reservations cannot renew each other.
func (s *Scheduler) reserveRemoteInputs() error {
	if !s.state.HasRemoteInputs || s.topology.FormatVersion < format.V2 || s.environment.Monotonic < s.nextReservation {
		return nil
	}
	s.nextReservation = s.environment.Monotonic + reservationInterval
	var inputs []api.Instance
	for _, run := range model.SortByCreation(s.state.Runs) {
		if s.state.Targets[run.Partition].HasTaintedRun {
			inputs = append(inputs, run.ListInputInstances()...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.remoteReservations)) {
		inputs = append(inputs, api.Instance{Partition: name, RunID: s.remoteReservations[name].runID})
	}
	search := ancestorSearch{reader: s.environment.Reader, realm: s.state.Realm}
	ancestors, err := search.findRemoteAncestors(inputs...)
	if err != nil {
		return err
	}
	maps.DeleteFunc(ancestors, func(realm string, _ []api.Instance) bool { return !s.isInContact(s.topology.Statuses[realm]) })
	_, err = s.sendInstances(reservationKey, ancestors, func(instances []api.Instance) model.Message {
		return model.Message{ID: reservationKey.Name, ReservedInputs: instances}
	})
	return err
}

// importReservation ignores a message that has waited in a backlog.
func (s *Scheduler) importReservation(event api.Event, origin string, instances []api.Instance) {
	if s.estimateAge(origin, event.Time) > reservationDuration {
		return
	}
	for _, instance := range instances {
		_, isRenewal := s.remoteReservations[instance.Partition]
		if partition.Realm(instance.Partition) == s.state.Realm && (isRenewal || len(s.remoteReservations) < maxRemoteReservations) {
			s.remoteReservations[instance.Partition] = reservation{runID: instance.RunID, end: s.environment.Monotonic + reservationDuration}
		}
	}
}

// reserveInputsOfRemoteConsumers delays the rebuild of each stale ancestor of a reserved partition.
func (s *Scheduler) reserveInputsOfRemoteConsumers() error {
	return s.visitStaleInstances(slices.Sorted(maps.Keys(s.remoteReservations)), func(name string, _ api.Position) {
		s.ensureRebuildTimer(name).reservedUntil = s.environment.Monotonic + consumerGracePeriod
	})
}

func (s *Scheduler) expireRemoteReservations() {
	maps.DeleteFunc(s.remoteReservations, func(_ string, reserved reservation) bool { return reserved.end <= s.environment.Monotonic })
}
