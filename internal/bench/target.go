package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// Interfaces that a benchmark can drive.
const (
	InterfaceGRPC = "grpc"
	InterfaceHTTP = "http"
	// InterfaceKurrentDB applies to appends of one stream. Reads use the Go client.
	InterfaceKurrentDB = "kurrentdb"
)

// Target selects the realm and the events of a benchmark that uses one realm.
type Target struct {
	Host
	load.Workload
	// History is appended before the measurement.
	load.History
	// Endpoints are nodes of a running realm. Without them, the benchmark starts one.
	Endpoints []string `json:"endpoints,omitempty"`
	Interface string   `json:"interface"`
	// ClientCount is the count of clients, each with its own connections, that share the load.
	ClientCount int `json:"clients"`
	// workerSlots, if positive, starts a worker with the realm.
	workerSlots int
}

func (t Target) validate() error {
	return errors.Join(
		t.Validate(),
		validateHistory(t.History),
		checkChoices("interface", []string{InterfaceGRPC, InterfaceHTTP, InterfaceKurrentDB}, t.Interface),
		checkRange("clients", t.ClientCount, 1, 100_000),
	)
}

func validateHistory(history load.History) error {
	return errors.Join(checkRange("events", history.EventCount, 0, maxEventCount), checkRange("batch-events", history.BatchEvents, 1, api.MaxAppendEvents))
}

// openTarget connects to the endpoints of target, or starts one site without headquarters.
func (r *run) openTarget(target Target) (*realm, error) {
	if len(target.Endpoints) > 0 {
		if r.SyncDelay != 0 || r.NodeCores != 0 || r.CommitInterval != 0 {
			return nil, errors.New("--commit-interval, --sync-delay and --node-cores apply only to nodes that the benchmark starts; remove them or --endpoint")
		}
		return r.connectRealm(target.Endpoints, connectTimeout)
	}
	local, err := r.startFleet(fleet.Options{Shape: fleet.Shape{Sites: 1, Workers: min(target.workerSlots, 1)}, WorkerSlots: target.workerSlots})
	if err != nil {
		return nil, err
	}
	return r.connectLocalRealm(local.Sites()[0])
}

// loadedRealm is the realm of a Target after its history has been appended.
type loadedRealm struct {
	*realm
	drivers []load.Driver
	writer  *load.Writer
	// historyRate is the events per second at which the history was appended.
	historyRate float64
}

// loadTarget opens target and appends its history. The parameter retryTimeout is as in openDrivers.
func (r *run) loadTarget(target Target, retryTimeout time.Duration) (loaded loadedRealm, err error) {
	if loaded.realm, err = r.openTarget(target); err != nil {
		return loaded, err
	}
	r.ReportProgress("the leader of %s is at %s", loaded.name, r.credentials.FormatBaseURL(loaded.listMembersFrom(0)[0].HTTPAddress))
	if loaded.drivers, err = loaded.openDrivers(target, retryTimeout); err != nil {
		return loaded, err
	}
	loaded.writer = load.NewWriter(loaded.name, loaded.scope, target.Workload, loaded.drivers...)
	if loaded.historyRate, err = loaded.fillHistory(loaded.writer, target.History); err != nil {
		return loaded, err
	}
	return loaded, loaded.applySyncDelay()
}

// Summary has the fields that the results of all benchmarks share.
type Summary struct {
	Benchmark string `json:"benchmark"`
	// VerifiedEvents is the count of events that were replayed and matched their acknowledgements.
	VerifiedEvents uint64 `json:"verified_events"`
	// HistoryEventsPerSecond is the rate of the batched appends before the measurement.
	HistoryEventsPerSecond float64 `json:"history_events_per_second,omitempty"`
}

// verifyEvents replays the realm through store and compares it with the acknowledgements.
func (l loadedRealm) verifyEvents(benchmark string, store api.Store) (summary Summary, err error) {
	l.ReportProgress("verifying %d events", l.writer.Ledger.CountEvents(""))
	summary = Summary{Benchmark: benchmark, HistoryEventsPerSecond: l.historyRate}
	summary.VerifiedEvents, err = l.writer.Ledger.VerifyReplay(l.ctx, load.NewStoreDriver(store), l.newReplayRequest())
	if err == nil && summary.VerifiedEvents == 0 {
		err = fmt.Errorf("realm %s acknowledged no append", l.name)
	}
	return summary, err
}
