// Command mqtt measures the MQTT ingestion of realmlog and of NATS JetStream on this machine, and verifies every stored message.
// benchmarks/README.md describes the method.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	nodeCount    = 5
	coreCount    = 4
	trialTimeout = 5 * time.Minute
	warmup       = 2 * time.Second
)

type options struct {
	deviceCount, idleCount             int
	windowSizes                        []int
	systems                            []string
	duration                           time.Duration
	payloadPath, directory             string
	realmlogExecutable, natsExecutable string
}

// cluster is a running system.
type cluster struct {
	addresses []string
	processes []*fleet.Process
	// visitStored passes each stored message to visit, in the order of its device.
	visitStored func(ctx context.Context, visit func(topic string, payload []byte) error) error
	close       func()
}

func main() {
	log.SetFlags(0)
	var o options
	pflag.StringSliceVar(&o.systems, "systems", []string{"realmlog", "nats"}, "systems to measure")
	pflag.IntVar(&o.deviceCount, "devices", 1000, "publishing devices")
	pflag.IntSliceVar(&o.windowSizes, "windows", []int{1, 16}, "unacknowledged messages per device; every system runs at each value")
	pflag.DurationVar(&o.duration, "duration", 5*time.Second, "duration of a measurement")
	pflag.IntVar(&o.idleCount, "idle-devices", 2000, "devices for the memory measurement of realmlog; 0 omits it")
	pflag.StringVar(&o.payloadPath, "payloads", "", "JSON Lines whose data members are the payloads (default: generated readings)")
	pflag.StringVar(&o.directory, "data-dir", "", "existing directory for the nodes' data (default: the temporary directory)")
	pflag.StringVar(&o.realmlogExecutable, "realmlog-binary", "bin/realmlog", "realmlog executable")
	pflag.StringVar(&o.natsExecutable, "nats-binary", ".tools/peers/nats-server", "nats-server executable")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.runTrials(ctx)
	stop()
	if err != nil {
		log.Fatalf("bench-mqtt: %v", err)
	}
}

func (o options) runTrials(ctx context.Context) error {
	payloads, err := loadPayloads(o.payloadPath)
	if err != nil {
		return err
	}
	for _, windowSize := range o.windowSizes {
		for _, system := range o.systems {
			err = errors.Join(err, o.runTrial(ctx, fmt.Sprintf("%s, window %d", system, windowSize), func(ctx context.Context, o options) (string, error) {
				return o.measureIngestion(ctx, system, windowSize, payloads)
			}))
		}
	}
	if o.idleCount > 0 {
		err = errors.Join(err, o.runTrial(ctx, fmt.Sprintf("realmlog, %d idle devices with TLS", o.idleCount), measureIdleDevices))
	}
	return err
}

// runTrial measures in a new directory, which it removes afterwards.
func (o options) runTrial(ctx context.Context, name string, measure func(context.Context, options) (string, error)) (err error) {
	if o.directory, err = os.MkdirTemp(o.directory, "realmlog-mqtt-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	result, err := measure(ctx, o)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	fmt.Printf("%s: %s\n", name, result)
	return nil
}

func (o options) measureIngestion(ctx context.Context, system string, windowSize int, payloads payloadSet) (string, error) {
	start, isKnown := map[string]func(context.Context, options) (cluster, error){"realmlog": startRealmlog, "nats": startNATS}[system]
	if !isKnown {
		return "", fmt.Errorf("unknown system %q", system)
	}
	running, err := start(ctx, o)
	if err != nil {
		return "", err
	}
	defer running.close()
	load := newLoad(o.deviceCount, windowSize, payloads)
	result, err := load.run(ctx, running, o.duration)
	if err != nil {
		return "", err
	}
	return result, load.verify(ctx, running)
}

func (c cluster) readCPUSeconds() (total float64) {
	for _, process := range c.processes {
		usage, _ := bench.ReadProcessUsage(process.PID()) // A process that has exited fails its devices.
		total += usage.CPUSeconds
	}
	return total
}
