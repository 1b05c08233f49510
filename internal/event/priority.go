package event

import (
	"bytes"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// Priority orders appends for admission. An overloaded node refuses the lowest first.
type Priority uint8

const (
	// PriorityNormal is the default.
	PriorityNormal Priority = iota
	// PriorityLightClient is for a client with at most LightClientAppends small appends in progress,
	// so that clients with many cannot exclude it.
	PriorityLightClient
	// PriorityControl is for the realm's own commands and the appends of IsControlAppend.
	PriorityControl
)

// LightClientAppends is described at PriorityLightClient.
const LightClientAppends = 4

// buildInfix follows the realm in the name of every stream of the orchestrator.
const buildInfix = "/build/"

// IsControlAppend reports whether appends is a decision of the scheduler, the registration of
// a worker, or an event of a run such as its heartbeat. Outputs and logs are bulk data.
func IsControlAppend(appends []api.StreamAppend) (isControl bool) {
	for index := range appends {
		realm, _ := api.SplitStream(appends[index].Stream)
		name, isBuildStream := strings.CutPrefix(appends[index].Stream[len(realm):], buildInfix)
		if !isBuildStream {
			return false
		}
		switch kind, _, _ := strings.Cut(name, "/"); kind {
		case "scheduler", "worker", "run":
			isControl = true
		case "output", "copy", "log":
			if len(appends[index].Events) > 0 {
				return false
			}
		}
	}
	return isControl
}

// MayHaveControlAppend is true for every encoding of appends that includes one of IsControlAppend. It decodes nothing.
func MayHaveControlAppend(encoded []byte) bool { return bytes.Contains(encoded, []byte(buildInfix)) }
