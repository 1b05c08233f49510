package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/internal/bench"
)

// Parameters that all systems share.
const (
	nodeCount = 5
	// siteRate and hqRate are live appends per second. Failover runs under siteRate.
	siteRate = 750
	hqRate   = 200
	// manyConnections each have one append in flight, on nodes with siteCoreCount cores.
	manyConnections = 1000
	siteCoreCount   = 4
	// fillBatchEvents is the events per request while a backlog is built.
	fillBatchEvents = 100
)

type measureFunc func(ctx context.Context, t trial) (sample, error)

// experiment is one kind of measurement, which yields one or more rows.
type experiment struct {
	rows                         []string
	measureRealmlog, measurePeer measureFunc
	// rate is the appends per second of an open loop.
	rate  float64
	fault string
	// configurations has the best ones found for each peer; see
	// journal/peer-benchmark.md. A repeated entry gives further samples.
	configurations []string
}

// Election timeouts are random, so the two systems with the shortest outages get three samples.
var failoverConfigurations = append(slices.Repeat([]string{"realmlog", "etcd:cores=4"}, 3), "nats:cores=4")

var experiments = []experiment{
	{
		rows: []string{rowCatchup}, measureRealmlog: measureRealmlogCatchup, measurePeer: measureNATSCatchup,
		configurations: []string{"realmlog", "nats:cores=6", "nats:cores=4:sourced"},
	},
	{
		rows: []string{rowThroughput, rowCPU}, measureRealmlog: measureRealmlogAppends, measurePeer: measurePeerAppends,
		configurations: []string{"realmlog", "nats:cores=6:streams=10", "nats:cores=1", "etcd:cores=6"},
	},
	{
		rows: []string{rowConnections}, measureRealmlog: measureRealmlogAppends, measurePeer: measurePeerAppends,
		configurations: []string{"realmlog", "nats:cores=4:streams=5:connections=200", "etcd:cores=4:connections=200:spread"},
	},
	{
		rows: []string{rowLatency750}, rate: 750, measureRealmlog: measureRealmlogAppends, measurePeer: measurePeerAppends,
		configurations: []string{"realmlog", "nats:cores=6:streams=5", "etcd:cores=2"},
	},
	{
		rows: []string{rowLatency10000}, rate: 10_000, measureRealmlog: measureRealmlogAppends, measurePeer: measurePeerAppends,
		configurations: []string{"realmlog", "nats:cores=6:streams=5", "etcd:cores=8"},
	},
	{
		rows: []string{rowReplay, rowDisk}, measureRealmlog: measureRealmlogHistory, measurePeer: measurePeerHistory,
		configurations: []string{"realmlog", "nats:s2", "etcd"},
	},
	{
		rows: []string{rowFailoverKill}, fault: bench.FaultKill, measureRealmlog: measureRealmlogFailover, measurePeer: measurePeerFailover,
		configurations: failoverConfigurations,
	},
	{
		rows: []string{rowFailoverPause}, fault: bench.FaultPause, measureRealmlog: measureRealmlogFailover, measurePeer: measurePeerFailover,
		configurations: failoverConfigurations,
	},
}

// trial is one experiment on a new cluster of one configuration.
type trial struct {
	options
	configuration
	experiment experiment
	// concurrency is the appends in flight of a closed loop, and otherwise 0.
	concurrency int
	// abort fails the running trial.
	abort context.CancelCauseFunc
}

func (t trial) formatSettings() string {
	if t.concurrency == 0 {
		return t.settings
	}
	return fmt.Sprintf("%s@%d", t.settings, t.concurrency)
}

func (t trial) String() string {
	return strings.TrimSpace(fmt.Sprint(t.experiment.rows[0], " ", t.system, " ", t.formatSettings()))
}

// planTrials returns the trials of one round.
func planTrials(o options) (trials []trial, err error) {
	for _, e := range experiments {
		if !slices.ContainsFunc(e.rows, func(row string) bool { return slices.Contains(o.rows, row) }) {
			continue
		}
		configurations, err := selectConfigurations(o, e)
		if err != nil {
			return nil, err
		}
		concurrencies := []int{0}
		switch e.rows[0] {
		case rowThroughput:
			concurrencies = o.concurrencies
		case rowConnections:
			concurrencies = []int{manyConnections}
		}
		for _, concurrency := range concurrencies {
			for _, selected := range configurations {
				trials = append(trials, trial{options: o, configuration: selected, experiment: e, concurrency: concurrency})
			}
		}
	}
	if len(trials) == 0 {
		return nil, fmt.Errorf("--rows %v and --systems %v select no measurement", o.rows, o.systems)
	}
	return trials, nil
}

func selectConfigurations(o options, e experiment) (selected []configuration, err error) {
	texts := e.configurations
	if len(o.configurations) > 0 {
		texts = o.configurations
	}
	for _, text := range texts {
		parsed, err := parseConfiguration(text)
		if err != nil {
			return nil, err
		}
		// The etcd server has no replication between clusters.
		isSupported := parsed.system != systemEtcd || e.rows[0] != rowCatchup
		if isSupported && slices.Contains(o.systems, parsed.system) {
			selected = append(selected, parsed)
		}
	}
	return selected, nil
}
