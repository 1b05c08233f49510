package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/kolvana/realmlog/internal/bench/load"
)

const (
	systemRealmlog = "realmlog"
	systemNATS     = "nats"
	systemEtcd     = "etcd"
)

var allSystems = []string{systemRealmlog, systemNATS, systemEtcd}

// options are the command line.
type options struct {
	rows, systems []string
	// configurations, if any, replace those of every experiment.
	configurations []string
	repeatCount    int
	workload       load.Workload
	concurrencies  []int
	warmup         time.Duration
	duration       time.Duration
	siteCount      int
	backlogEvents  int64
	historyEvents  int64
	realmlogScale  int64

	directory, realmlogExecutable, natsExecutable, etcdExecutable string
}

func parseOptions(arguments []string) (o options, err error) {
	flags := pflag.NewFlagSet("bench-peers", pflag.ContinueOnError)
	flags.StringSliceVar(&o.rows, "rows", allRows, "rows to measure")
	flags.StringSliceVar(&o.systems, "systems", allSystems, "systems to measure")
	flags.IntVar(&o.repeatCount, "repeats", 1, "rounds over all rows and systems")
	// The adapters of the peers store neither an event type nor metadata.
	o.workload.Payload = load.PayloadUniform
	flags.Uint64Var(&o.workload.Seed, "seed", 1, "seed of the events of the first round")
	flags.IntVar(&o.workload.StreamCount, "streams", 50_000, "event streams per realm")
	flags.Float64Var(&o.workload.Skew, "skew", 1.1, "Zipf exponent of the traffic over streams")
	flags.IntSliceVar(&o.concurrencies, "concurrency", []int{1024, 3072, 4096, 5120}, "appends in flight; every system runs the closed loop at each value")
	flags.DurationVar(&o.warmup, "warmup", time.Second, "time under load before a measurement")
	flags.DurationVar(&o.duration, "duration", 4*time.Second, "duration of an append measurement")
	flags.IntVar(&o.siteCount, "sites", 8, "sites that catch up")
	flags.Int64Var(&o.backlogEvents, "backlog-events", 100_000, "backlog per site")
	flags.Int64Var(&o.historyEvents, "history-events", 500_000, "events for replay and disk_bytes")
	flags.Int64Var(&o.realmlogScale, "realmlog-scale", 10, "factor on realmlog's backlog and history, so that they exceed its caches")
	flags.StringVar(&o.directory, "data-dir", "", "existing directory for the nodes' data (default: the temporary directory)")
	flags.StringVar(&o.realmlogExecutable, "realmlog-binary", "bin/realmlog", "realmlog executable")
	flags.StringVar(&o.natsExecutable, "nats-binary", ".tools/peers/nats-server", "nats-server executable")
	flags.StringVar(&o.etcdExecutable, "etcd-binary", ".tools/peers/etcd", "etcd executable")
	flags.Usage = func() {
		fmt.Printf("Usage: bench-peers [flags] [SYSTEM[:SETTING=VALUE]...]...\n\nFlags:\n%s\nArguments replace the built-in configurations. Settings of peers:\n%s",
			flags.FlagUsages(), strings.ReplaceAll(new(configuration).defineSettings().FlagUsages(), "--", ""))
	}
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	o.configurations = flags.Args()
	return o, errors.Join(
		o.workload.Validate(),
		checkNames("row", allRows, o.rows...), checkNames("system", allSystems, o.systems...),
		checkPositive("--repeats", o.repeatCount), checkPositive("--concurrency", o.concurrencies...),
		checkPositive("--warmup", o.warmup), checkPositive("--duration", o.duration),
		checkPositive("--sites", o.siteCount), checkPositive("--backlog-events", o.backlogEvents),
		checkPositive("--history-events", o.historyEvents), checkPositive("--realmlog-scale", o.realmlogScale),
	)
}

// configuration is a system with its settings, written as in nats:streams=8:cores=4.
type configuration struct {
	system, settings                      string
	coreCount, gcPercent, connectionCount int
	shardCount                            int
	isCompressed, isSourced, isSpread     bool
	electionTimeout                       time.Duration
}

func (c *configuration) defineSettings() *pflag.FlagSet {
	settings := pflag.NewFlagSet("", pflag.ContinueOnError)
	settings.IntVar(&c.coreCount, "cores", 0, "GOMAXPROCS of a server (default: all cores)")
	settings.IntVar(&c.gcPercent, "gogc", 400, "GOGC of a server")
	settings.IntVar(&c.connectionCount, "connections", 1, "client connections per server")
	settings.IntVar(&c.shardCount, "streams", 1, "nats: JetStream streams that share the event streams")
	settings.BoolVar(&c.isCompressed, "s2", false, "nats: compress stored blocks")
	settings.BoolVar(&c.isSourced, "sourced", false, "nats: catch up into one sourced stream instead of one mirror per site")
	settings.BoolVar(&c.isSpread, "spread", false, "etcd: send requests to all servers instead of the leader")
	settings.DurationVar(&c.electionTimeout, "election", time.Second, "etcd: election timeout, which is ten heartbeat intervals")
	return settings
}

func parseConfiguration(text string) (c configuration, err error) {
	definitions := c.defineSettings()
	c.system, c.settings, _ = strings.Cut(text, ":")
	if c.system == systemRealmlog && c.settings != "" {
		return c, fmt.Errorf("configuration %q: realmlog runs with default settings only", text)
	}
	for _, setting := range strings.Split(text, ":")[1:] {
		name, value, hasValue := strings.Cut(setting, "=")
		if !hasValue {
			value = "true"
		}
		if err := definitions.Set(name, value); err != nil {
			return c, fmt.Errorf("configuration %q: %w", text, err)
		}
	}
	return c, errors.Join(checkNames("system", allSystems, c.system), checkPositive("connections", c.connectionCount), checkPositive("streams", c.shardCount))
}

func checkNames(kind string, known []string, names ...string) error {
	if index := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(known, name) }); index >= 0 {
		return fmt.Errorf("unknown %s %q, expected one of %s", kind, names[index], strings.Join(known, ", "))
	}
	return nil
}

func checkPositive[T ~int | ~int64](name string, values ...T) error {
	if len(values) == 0 || slices.Min(values) <= 0 {
		return fmt.Errorf("%s must be positive, got %v", name, values)
	}
	return nil
}
