package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
)

const electionPollInterval = 2 * time.Millisecond

// Takeover is the replacement of a killed leader and its scheduler.
type Takeover struct {
	// ElectionSeconds is from the kill until another node reports that it leads.
	ElectionSeconds float64 `json:"election_seconds"`
	// Seconds is from then until a new want has been built.
	Seconds float64 `json:"seconds"`
}

// measureTakeover kills the leader, and restarts it once its successor has scheduled a run.
func (s *buildSite) measureTakeover() error {
	ctx, cancel := context.WithTimeout(s.ctx, startTimeout)
	defer cancel()
	leader, err := s.local.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	killedAt := time.Now()
	leader.Kill()
	if err := s.waitForElection(ctx); err != nil {
		return err
	}
	electedAt, request := time.Now(), s.newWantRequest(noopJob, fmt.Sprint("takeover-", len(s.takeovers)))
	if err := s.createWant(ctx, request); err != nil {
		return err
	}
	if _, err := s.waitForBuild(request.ID); err != nil {
		return err
	}
	takeover := Takeover{ElectionSeconds: convertToSeconds(electedAt.Sub(killedAt)), Seconds: convertToSeconds(time.Since(electedAt))}
	s.takeovers = append(s.takeovers, takeover)
	s.ReportProgress("killed %s; a want was built %.3f s after the election", leader.Name, takeover.Seconds)
	if err := leader.Start(); err != nil {
		return err
	}
	return leader.WaitForStatus(ctx, fleet.CheckReady)
}

// waitForElection differs from WaitForLeader in that the leader need not be ready.
func (s *buildSite) waitForElection(ctx context.Context) error {
	for notify.Sleep(ctx, electionPollInterval) == nil {
		for _, node := range s.local.Nodes {
			if status, err := node.FetchStatus(ctx); err == nil && status.State == api.StateLeader {
				return nil
			}
		}
	}
	return fmt.Errorf("realm %s elected no leader: %w", s.name, context.Cause(ctx))
}
