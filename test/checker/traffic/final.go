package traffic

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

// Finish is CompleteHistory followed by the check. The error does not include the violations in the report.
func (s *Session) Finish(ctx context.Context, settleTimeout time.Duration, limits checker.Limits) (*checker.Report, error) {
	if err := s.CompleteHistory(ctx, settleTimeout); err != nil {
		return nil, err
	}
	return checker.Check(s.history.Directory, limits)
}

// CompleteHistory stops the load and saves its operations. It then waits up to settleTimeout until all
// nodes are ready, all builds have ended and all mirrors are current, and records what every node replays.
func (s *Session) CompleteHistory(ctx context.Context, settleTimeout time.Duration) error {
	defer s.closeClients()
	s.manifest.LoadEnd, s.manifest.LacksFinalState = s.Elapsed(), true
	s.cancelLoops()
	s.loops.Wait()
	if s.hostStalls != nil {
		if err := s.hostStalls.Stop(); err != nil {
			return fmt.Errorf("measure the stalls of the host: %w", err)
		}
		s.manifest.HostStalls = s.hostStalls.ListStalls()
	}
	if s.hasChains() {
		return s.completeChainHistory(ctx, settleTimeout)
	}
	if err := s.history.Close(s.manifest); err != nil {
		return err
	}
	s.reportProgress("the load has ended")
	if err := s.waitUntilSettled(ctx, settleTimeout); err != nil {
		return err
	}
	if err := s.drainConsumerGroups(ctx, settleTimeout); err != nil {
		return fmt.Errorf("last member of a consumer group: %w", err)
	}
	return s.saveFinalState(ctx)
}

// CompleteSavedHistory repeats the end of CompleteHistory for the history in config.Directory, whose nodes must be running.
func CompleteSavedHistory(ctx context.Context, config Config, settleTimeout time.Duration) error {
	s, err := newSession(config)
	if err != nil {
		return err
	}
	defer s.closeClients()
	if s.manifest, err = checker.ReadManifest(config.Directory); err != nil {
		return err
	}
	if !s.manifest.LacksFinalState {
		return fmt.Errorf("the history in %s is already complete", config.Directory)
	}
	s.history = &checker.Writer{Directory: config.Directory}
	settling, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if err := s.connectRealms(settling, s.manifest.HTTPAddresses); err != nil {
		return err
	}
	return s.saveFinalState(ctx)
}

func (s *Session) saveFinalState(ctx context.Context) error {
	s.reportProgress("all nodes are ready and current")
	// The manifest of a complete history is written only once all its files are.
	if err := errors.Join(s.recordFinalState(ctx), s.history.Close(s.manifest)); err != nil {
		return err
	}
	s.reportProgress("the final logs are recorded")
	s.manifest.LacksFinalState = false
	return s.history.Close(s.manifest)
}

// waitUntilSettled waits twice, because a request from another realm can start builds in a realm that had none left.
func (s *Session) waitUntilSettled(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for pass := 0; pass < 2 && s.hasBuilds(); pass++ {
		if err := s.visitRealms(ctx, s.waitForBuilds); err != nil {
			return err
		}
	}
	return s.waitForReplication(ctx)
}

// waitForReplication waits until every node is ready and can read all that its realm and its origins have committed so far.
func (s *Session) waitForReplication(ctx context.Context) error {
	var mutex sync.Mutex
	ends := map[string]api.Position{}
	err := s.visitRealms(ctx, func(ctx context.Context, local *realm) error {
		return fleet.Poll(ctx, func() error {
			page, err := local.client.ReadEvents(ctx, api.ReadEventsRequest{Realm: local.Name, Backward: true, Limit: 1})
			mutex.Lock()
			defer mutex.Unlock()
			for _, event := range page.Events {
				ends[local.Name] = event.Position
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return s.visitRealms(ctx, func(ctx context.Context, local *realm) error {
		return fleet.Poll(ctx, func() error { return local.checkReplication(ctx, ends) })
	})
}

func (r *realm) checkReplication(ctx context.Context, ends map[string]api.Position) error {
	for _, node := range r.nodeHTTPAPIs {
		status, err := node.fetchStatus(ctx)
		if err != nil {
			return err
		}
		if err := fleet.CheckReady(status); err != nil {
			return err
		}
		for _, origin := range append([]string{r.Name}, r.Mirrors...) {
			if position := fleet.FindReadablePosition(status, origin); position < ends[origin] {
				return fmt.Errorf("node %s can read %s up to position %d of %d", status.Node, origin, position, ends[origin])
			}
		}
	}
	return nil
}

// recordFinalState reads each reference after everything that is compared with it, because logs may still grow.
func (s *Session) recordFinalState(ctx context.Context) error {
	if err := s.visitRealms(ctx, s.recordFinalReplays); err != nil {
		return err
	}
	s.reportProgress("every node has replayed its realm's merged order")
	return s.visitRealms(ctx, s.recordLog)
}

// recordFinalReplays reads the reference order beside the nodes' replays, and then what has been added to it meanwhile.
func (s *Session) recordFinalReplays(ctx context.Context, local *realm) error {
	var replays errgroup.Group
	orderRequest := &api.ReadEventsRequest{Limit: api.MaxPageEvents}
	replays.Go(func() error { return s.recordMergedOrder(ctx, local, orderRequest) })
	for index, nodeName := range local.Nodes {
		replays.Go(func() error {
			// Pages are sent ahead, so each is only as recent as the start of the replay.
			replay, first := checker.Replay{FinalNode: nodeName}, s.beginOperation(local, "grpc "+nodeName)
			for page, err := range api.ReplayPages(ctx, local.nodeClients[index], api.ReadEventsRequest{Limit: api.MaxPageEvents}) {
				if err != nil {
					return fmt.Errorf("replay on node %s after cursor %d: %w", nodeName, replay.After, err)
				}
				s.endReplay(ctx, first, replay, page, nil)
				replay.After = page.Cursor
			}
			return nil
		})
	}
	if err := replays.Wait(); err != nil {
		return err
	}
	return s.recordMergedOrder(ctx, local, orderRequest)
}

// recordMergedOrder advances request to the current end of the order.
func (s *Session) recordMergedOrder(ctx context.Context, local *realm, request *api.ReadEventsRequest) error {
	for page, err := range api.ReplayPages(ctx, local.client, *request) {
		if err != nil {
			return err
		}
		request.Advance(page)
		for _, span := range checker.AppendSpans(nil, page.Events...) {
			s.history.Write(local.Name, checker.SectionOrder, span)
		}
	}
	return nil
}

func (s *Session) recordLog(ctx context.Context, local *realm) error {
	for event, err := range api.ReplayEvents(ctx, local.client, api.ReadEventsRequest{Realm: local.Name, Limit: api.MaxPageEvents}) {
		if err != nil {
			return err
		}
		s.history.Write(local.Name, checker.SectionLog, checker.SummarizeLogEvent(&event))
	}
	return nil
}
