package scheduler

import (
	"cmp"
	"maps"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// sourceProbeLifetime is how long the result of a check of a partition's sources stays in use.
const sourceProbeLifetime = 30 * time.Second

// sourceProbes keeps a run whose sources are deleted and unreachable from replacing a stale instance by a failure.
// It is keyed by partition.
type sourceProbes map[string]*sourceProbe

type sourceProbe struct {
	// startPosition is that of the State at the start of the running check, and failedPosition at that of the last failed one.
	startPosition, failedPosition api.Position
	isReadable                    bool
	// expiresAt is a monotonic time.
	expiresAt time.Duration
}

func (c sourceProbes) getFailedPosition(name string) api.Position {
	if check := c[name]; check != nil {
		return check.failedPosition
	}
	return 0
}

// poll reports whether the events of filters are known to be readable. With isAwaited, it repeats a failed check at once.
// The result firstFailure is nil unless a check has just failed, and the last one has not.
func (c sourceProbes) poll(environment *Environment, name string, filters []api.Filter, position api.Position, isAwaited bool) (isReadable bool, firstFailure error) {
	if c[name] == nil {
		c[name] = &sourceProbe{}
	}
	check := c[name]
	if check.startPosition == 0 && environment.Monotonic < check.expiresAt && (check.isReadable || !isAwaited) {
		return check.isReadable, nil
	}
	check.startPosition = cmp.Or(check.startPosition, position)
	isComplete, err := environment.CheckSources(name, filters)
	if !isComplete {
		return false, nil
	}
	result := sourceProbe{isReadable: err == nil, expiresAt: environment.Monotonic + sourceProbeLifetime}
	if err != nil {
		result.failedPosition = check.startPosition
	}
	if check.failedPosition == 0 {
		firstFailure = err
	}
	*check = result
	return check.isReadable, firstFailure
}

// prune deletes the checks of the partitions that have a live run or no want.
func (c sourceProbes) prune(state *model.State) {
	maps.DeleteFunc(c, func(name string, _ *sourceProbe) bool {
		target := state.Targets[name]
		return target == nil || target.Run != nil
	})
}
