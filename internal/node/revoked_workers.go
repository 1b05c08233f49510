package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const revokedWorkerInterval = 5 * time.Second

// stopRevokedWorkers records a lost worker as stopped once its name is revoked, as after its replacement. It cannot do so itself.
func (n *node) stopRevokedWorkers(ctx context.Context) error {
	for notify.SleepUntilTick(ctx, revokedWorkerInterval) == nil {
		if isLeader, _ := n.readLeadership(); !isLeader || len(n.authority.SelectRevocations(n.config.Realm)) == 0 {
			continue
		}
		for request := (api.BuildListRequest{State: string(api.WorkerLost)}); ; {
			// After an error, the next round tries again.
			list, _ := n.orchestrator.ListWorkers(ctx, request)
			for _, worker := range list.Workers {
				leaf := certs.Leaf{Subject: certs.Subject{Realm: n.config.Realm, Kind: certs.KindClient, Name: worker.Name}, IssueTime: worker.RegisteredAt}
				if !n.authority.IsRevoked(leaf.NewUnsigned("")) {
					continue
				}
				if err := n.stopLostWorker(ctx, worker.Name); err != nil {
					slog.Debug("a revoked worker was not recorded as stopped; retrying", "worker", worker.Name, "error", err)
				}
			}
			if request.After = list.Next; list.Next == "" {
				break
			}
		}
	}
	return nil
}

// stopLostWorker names the process that was last lost, so it has no effect on a later one.
func (n *node) stopLostWorker(ctx context.Context, name string) error {
	stream := model.KindWorker.Stream(n.config.Realm, name)
	page, err := n.service.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Backward: true, History: api.CurrentHistory})
	index := slices.IndexFunc(page.Events, func(event api.Event) bool { return event.Type == model.TypeWorkerLost })
	if index < 0 {
		return err
	}
	_, err = n.service.Append(ctx, api.StreamAppend{
		Stream: stream, ExpectedVersion: page.Events[0].Version, ExpectedHistory: api.CurrentHistory,
		Events: []api.NewEvent{{ID: api.NewID(), Type: model.TypeWorkerStopped, Data: page.Events[index].Data}},
	})
	return err
}
