package scheduler

import "github.com/kolvana/realmlog/internal/orchestrator/model"

// Observes reports whether state is the one that New received.
func (s *Scheduler) Observes(state *model.State) bool { return s.state == state }
