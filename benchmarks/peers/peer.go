package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	// attemptTimeout is when a request to a peer has an unknown outcome, and is sent again.
	attemptTimeout = 2 * time.Second
	startTimeout   = time.Minute
	// partitionShift makes a position from a partition number and a sequence within it, for peers without a total order.
	partitionShift = 32
)

// peer is a running cluster with its client.
type peer interface {
	load.Driver
	// findLeader returns the leader's index in the servers' processes.
	findLeader(ctx context.Context) (int, error)
	// routeRequests selects the server that receives all later requests. None may be in progress.
	routeRequests(serverIndex int)
	// measureStoreBytes returns the size of events and indexes on all servers, without Raft logs.
	measureStoreBytes(ctx context.Context) (int64, error)
}

// serverGroup owns the processes, ports and connections of one trial.
type serverGroup struct {
	trial
	processes []*fleet.Process
	cleanups  []func()
}

func (g *serverGroup) addCleanup(cleanup func()) { g.cleanups = append(g.cleanups, cleanup) }

// close releases everything. It fails the trial if a server has crashed.
func (g *serverGroup) close() {
	for _, process := range g.processes {
		if err := process.CheckCrash(); err != nil {
			g.abort(err)
		}
	}
	for _, cleanup := range slices.Backward(g.cleanups) {
		cleanup()
	}
}

func (g *serverGroup) reserveAddresses(count int) (addresses []string, err error) {
	firstPort, release, err := fleet.ReservePorts(count)
	if err != nil {
		return nil, err
	}
	g.addCleanup(release)
	for offset := range count {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", firstPort+offset))
	}
	return addresses, nil
}

func (g *serverGroup) startServer(name, executable string, arguments ...string) error {
	environment := []string{"GOGC=" + strconv.Itoa(g.gcPercent)}
	if g.coreCount > 0 {
		environment = append(environment, "GOMAXPROCS="+strconv.Itoa(g.coreCount))
	}
	process := fleet.NewProcess(name, filepath.Join(g.directory, name+".log"), executable, arguments, environment)
	g.processes = append(g.processes, process)
	g.addCleanup(process.Kill)
	return process.Start()
}

// startPeer starts nodeCount servers. Unless isDurable is set, they acknowledge writes without fsync.
func (g *serverGroup) startPeer(ctx context.Context, isDurable bool) (peer, error) {
	if g.system == systemEtcd {
		return startEtcd(ctx, g, isDurable)
	}
	return startNATS(ctx, g, isDurable)
}

func formatServerName(serverIndex int) string { return fleet.FormatNodeName(fleet.HQ, serverIndex+1) }

// retryRequest repeats a request to a starting or electing cluster for up to startTimeout.
func retryRequest[Result any](ctx context.Context, request func(context.Context) (Result, error)) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err = fleet.Poll(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		result, err = request(ctx)
		return err
	})
	return result, err
}

// parseStreamIndex returns the number at the end of a stream name of a load.Ledger.
func parseStreamIndex(stream string) (int, error) {
	return strconv.Atoi(stream[strings.LastIndexByte(stream, '-')+1:])
}

// newAppendResult describes request as stored from firstVersion, with its last event at position.
func newAppendResult(request api.StreamAppend, firstVersion api.Version, position api.Position) api.AppendResult {
	return api.AppendResult{Stream: request.Stream, FirstVersion: firstVersion, LastVersion: firstVersion + api.Version(len(request.Events)-1), Position: position}
}

// withoutStreamReads completes load.Driver. No row measures reads of single streams.
type withoutStreamReads struct{}

func (withoutStreamReads) ReadStream(context.Context, api.ReadStreamRequest) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) { yield(api.Event{}, errors.ErrUnsupported) }
}

// errReplayStopped ends a scan whose consumer has stopped.
var errReplayStopped = errors.New("the consumer stopped the replay")

// newReplay turns scan into a replay. It adds what peers do not store: cursors and the event type.
func newReplay(scan func(visit func(api.Event) error) error) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		var cursor api.Cursor
		err := scan(func(event api.Event) error {
			cursor++
			event.Cursor, event.Type = cursor, workload.SensorEventType
			if !yield(event, nil) {
				return errReplayStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errReplayStopped) {
			yield(api.Event{}, err)
		}
	}
}
