package orchestrator

import (
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// describeDelivery says why the answer of the owner of a want's partition may not have arrived.
func (q *query) describeDelivery(want api.Want) (string, error) {
	owner := partition.Realm(want.Partition)
	message := fmt.Sprintf("no answer of realm %s has arrived", owner)
	if want.Realm == q.config.Realm {
		switch isConfirmed, err := q.checkDelivery(owner); {
		case api.IsTransient(err):
			return "", err
		case err != nil:
			message = api.AsError(err, api.CodeInternal).Message
		case !isConfirmed:
			message += fmt.Sprintf(", and it is not known to mirror realm %s", want.Realm)
		}
	}
	message, err := q.addLastContact(message, want.Partition)
	if err != nil || want.Realm != q.config.Realm {
		return message, err
	}
	backlog, err := q.describeOutboundBacklog(want.ID, owner)
	return message + backlog, err
}

// describeOutboundBacklog returns "" unless the local want id is among the events that owner has yet to confirm.
func (q *query) describeOutboundBacklog(id, owner string) (string, error) {
	created, _, err := q.reader.ReadEvent(model.KindWant.Stream(q.config.Realm, id), 0)
	if err != nil {
		return "", err
	}
	status, err := q.config.Store.Status(q.ctx)
	for _, link := range status.Links {
		if link.Realm == owner && link.Connected && link.ConfirmedPosition < created.Position {
			outbound := api.MirrorStatus{Position: link.ConfirmedPosition, SourcePosition: created.Position, EventsPerSecond: link.EventsPerSecond}
			return fmt.Sprintf("; the request is on its way to %s, in a backlog of %s", owner, formatBacklog(outbound)), nil
		}
	}
	return "", err
}

// addLastContact says, in a message about another realm's partition, how old the information is.
func (q *query) addLastContact(message, name string) (string, error) {
	realm := partition.Realm(name)
	if realm == q.config.Realm {
		return message, nil
	}
	status, err := q.config.Store.Status(q.ctx)
	for _, mirror := range status.Mirrors {
		if mirror.Realm != realm || mirror.LastContact == nil {
			continue
		}
		if mirror.CountBacklog() > 0 {
			message += fmt.Sprintf("; this may be out of date, because the mirror of %s has a backlog of %s", realm, formatBacklog(mirror))
		}
		return fmt.Sprintf("%s; %s was last heard from at %s", message, realm, mirror.LastContact.UTC().Format(time.RFC3339)), nil
	}
	return fmt.Sprintf("%s; %s has not been heard from", message, realm), err
}

// describeBacklogWait returns "" unless each want of the partition name waits for the backlog of its requester.
func (q *query) describeBacklogWait(name string) (message string, _ error) {
	type request struct {
		origin     string
		backlogEnd api.Position
	}
	var requests []request
	err := q.withState(q.config.Realm, func(state *model.State) {
		if target := state.Targets[name]; target != nil && target.Run == nil {
			for _, want := range target.Wants {
				origin, backlogEnd := state.FindBacklogEnd(want)
				requests = append(requests, request{origin, backlogEnd})
			}
		}
	})
	if err != nil || len(requests) == 0 || requests[0].backlogEnd == 0 {
		return "", err
	}
	topology, err := q.readStaleTopology(q.ctx)
	for _, waiting := range requests {
		mirror := topology.Statuses[waiting.origin]
		mirror.SourcePosition = min(mirror.SourcePosition, waiting.backlogEnd)
		if mirror.CountBacklog() == 0 {
			return "", err
		}
		message = fmt.Sprintf("the backlog of realm %s may cancel the request, so it waits for %s", waiting.origin, formatBacklog(mirror))
	}
	return message, err
}

func formatBacklog(mirror api.MirrorStatus) string {
	remaining := "unknown"
	if seconds := mirror.EstimateDrainSeconds(); seconds != nil {
		remaining = time.Duration(*seconds * float64(time.Second)).Round(time.Second).String()
	}
	return fmt.Sprintf("%d events (remaining time: %s)", mirror.CountBacklog(), remaining)
}
