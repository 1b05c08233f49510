package load

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

// Phase records the appends that are due from its start until that of the next phase.
type Phase struct {
	// Recorder has all appends.
	Recorder

	nodeOverloaded, clientOverloaded, unavailable, unsent Recorder

	startedAt time.Time
	previous  *Phase
}

// Outcomes has the time from an append's scheduled send until its outcome, by outcome.
type Outcomes struct {
	Accepted Latency `json:"accepted"`
	// NodeOverloaded was refused by a node, and ClientOverloaded by the Go client's full queue.
	NodeOverloaded   Latency `json:"node_overloaded"`
	ClientOverloaded Latency `json:"client_overloaded"`
	Unavailable      Latency `json:"unavailable"`
	// Unsent was dropped by the load generator, which had too many appends in flight.
	Unsent Latency `json:"unsent"`
}

// recordAppend records an append that was sent. The parameter refusal is nil if it was acknowledged.
func (p *Phase) recordAppend(latency time.Duration, refusal *api.Error) {
	p.Record(latency, refusal == nil)
	switch {
	case refusal == nil:
	case refusal.Code != api.CodeOverloaded:
		p.unavailable.Record(latency, true)
	case client.IsQueueFull(refusal):
		p.clientOverloaded.Record(latency, true)
	default:
		p.nodeOverloaded.Record(latency, true)
	}
}

func (p *Phase) recordUnsent(lag time.Duration) {
	p.Record(lag, false)
	p.unsent.Record(lag, true)
}

// SummarizeOutcomes returns the appends recorded so far.
func (p *Phase) SummarizeOutcomes() Outcomes {
	return Outcomes{
		Accepted: p.summarizeSuccesses(), NodeOverloaded: p.nodeOverloaded.Summarize(), ClientOverloaded: p.clientOverloaded.Summarize(),
		Unavailable: p.unavailable.Summarize(), Unsent: p.unsent.Summarize(),
	}
}
