package scheduler

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// mirrorSample says that an origin had reported position at the monotonic time sampledAt, and that its mirror has yet to reach it.
type mirrorSample struct {
	position  api.Position
	sampledAt time.Duration
	// isLagging is true from a cut, or from a sample that is not reached within model.MaxContactGap, until one is.
	isLagging bool
}

// sampleMirrors is called with each new topology.
func (s *schedulerCore) sampleMirrors() {
	previous, now := s.mirrorSamples, s.environment.Monotonic
	s.mirrorSamples, s.laggingMirrors = make(map[string]mirrorSample, len(previous)), nil
	for _, origin := range s.topology.Mirrored {
		mirror := s.topology.Statuses[origin]
		if mirror.Retired || s.topology.FormatVersion < format.V3 {
			continue
		}
		sample, isKnown := previous[origin]
		isLate := now-sample.sampledAt > model.MaxContactGap
		switch {
		case s.topology.IsCutOff(origin, s.environment.RealmTime):
			s.laggingMirrors = append(s.laggingMirrors, origin)
			continue
		case mirror.Position >= mirror.SourcePosition:
			sample = mirrorSample{sampledAt: now}
		case !isKnown || mirror.Position >= sample.position:
			sample = mirrorSample{position: mirror.SourcePosition, sampledAt: now, isLagging: !isKnown || isLate}
		default:
			sample.isLagging = sample.isLagging || isLate
		}
		s.mirrorSamples[origin] = sample
		if sample.isLagging {
			s.laggingMirrors = append(s.laggingMirrors, origin)
		}
	}
}

func (s *schedulerCore) hasLaggingMirror(pattern string) bool {
	if api.ValidateRealm(pattern) == nil {
		_, found := slices.BinarySearch(s.laggingMirrors, pattern)
		return found
	}
	patterns := []string{pattern}
	for _, origin := range s.laggingMirrors {
		if api.MatchRealm(patterns, origin) {
			return true
		}
	}
	return false
}
