package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

const (
	requestTimeout  = 10 * time.Second
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = time.Second

	maxSyncDelay   = time.Hour
	maxClockOffset = 100 * 365 * 24 * time.Hour
)

// Node is a `realmlog serve` process.
type Node struct {
	*Process
	// IsStorage is true for a node that is configured not to vote.
	IsStorage                             bool
	HTTPAddress, GRPCAddress, PeerAddress string
	// MQTTAddress and KafkaAddress are empty unless the node serves the protocol.
	MQTTAddress, KafkaAddress string
	// LinkAddress is empty unless the node accepts links.
	LinkAddress string
	// DataDirectory holds data only. It may be deleted or replaced while the node is down.
	DataDirectory string
	ConfigPath    string

	credentials login.Credentials
	httpClient  *http.Client
	faultsMutex sync.Mutex
	// faults has the request bodies to send, by path, after every start.
	faults map[string]any
}

// Worker is a `realmlog worker` process.
type Worker struct {
	*Process
	// IsStorage is true for a node that is configured not to vote.
	IsStorage bool
	// Link carries the worker's connections to its realm. It is nil without Options.ProxyPeers.
	Link *linkproxy.Link
}

// DiskSettings slow down a node's disk.
type DiskSettings struct {
	SyncDelayMilliseconds float64 `json:"sync_delay_ms"`
}

// ClockSettings shift a node's wall clock.
type ClockSettings struct {
	OffsetMilliseconds int64 `json:"offset_ms"`
}

// Member returns the node's entry for the membership of its realm.
func (n *Node) Member() api.Member {
	return api.Member{Name: n.Name, Storage: n.IsStorage, Learner: n.IsStorage, PeerAddress: n.PeerAddress, GRPCAddress: n.GRPCAddress, HTTPAddress: n.HTTPAddress}
}

// startIfUsed starts a spare node that has data from an earlier run, and so may be a member.
func (n *Node) startIfUsed() error {
	if _, err := os.Stat(n.DataDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return n.Start()
}

// URL returns the URL of path on the node's HTTP port.
func (n *Node) URL(path string) string { return n.credentials.FormatBaseURL(n.HTTPAddress) + path }

// NewClient returns an admin's client that sends every request to this node.
func (n *Node) NewClient() (*client.Client, error) {
	return n.credentials.NewClient(client.Config{Endpoints: []string{n.GRPCAddress}, DisableDiscovery: true})
}

// FetchStatus asks the node for its status.
func (n *Node) FetchStatus(ctx context.Context) (status api.Status, err error) {
	err = CallJSON(ctx, n.httpClient, http.MethodGet, n.URL("/v1/status"), nil, &status)
	return status, err
}

// WaitForStatus polls the node until check accepts its status. It fails if the node exits by itself.
func (n *Node) WaitForStatus(ctx context.Context, check func(api.Status) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return Poll(ctx, func() error {
		if err := n.CheckCrash(); err != nil {
			cancel(nil)
			return err
		}
		status, err := n.FetchStatus(ctx)
		if err != nil {
			return fmt.Errorf("node %s: %w", n.Name, err)
		}
		return check(status)
	})
}

// AdoptUntilReady waits until the node is ready, and runs `realmlog adopt` if it asks for that.
func (n *Node) AdoptUntilReady(ctx context.Context) error {
	return n.WaitForStatus(ctx, func(status api.Status) error {
		if status.AwaitsAdoption {
			if err := n.runAdminCommand(ctx, "adopt", "--yes"); err != nil {
				return err
			}
		}
		return CheckReady(status)
	})
}

// runAdminCommand runs a subcommand that takes its endpoints and credentials from the node's configuration.
func (n *Node) runAdminCommand(ctx context.Context, subcommand string, flags ...string) error {
	_, err := n.runCommand(ctx, append([]string{subcommand, "--config", n.ConfigPath}, flags...)...)
	return err
}

// runCommand runs the node's executable with arguments, and returns its standard output.
func (n *Node) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, n.readExecutable(), arguments...)
	command.Env, command.Stdout, command.Stderr = n.environment, &stdout, &stderr
	if err := runChild(command, func() {}); err != nil {
		return nil, fmt.Errorf("realmlog %s for realm %s: %w: %s", arguments[0], n.Realm, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout.Bytes(), nil
}

// CheckReady returns an error unless status is that of a ready node.
func CheckReady(status api.Status) error {
	if !status.Ready || status.Leader == "" {
		return fmt.Errorf("node %s is not ready: state %s, leader %q, detail %q", status.Node, status.State, status.Leader, status.Detail)
	}
	return nil
}

// SetDisk replaces the node's disk settings. They are applied again after every restart.
func (n *Node) SetDisk(ctx context.Context, settings DiskSettings) error {
	if limit := maxSyncDelay.Milliseconds(); settings.SyncDelayMilliseconds < 0 || settings.SyncDelayMilliseconds > float64(limit) {
		return api.Errorf(api.CodeInvalidArgument, "sync_delay_ms %v must be between 0 and %d", settings.SyncDelayMilliseconds, limit)
	}
	return n.setFault(ctx, "/debug/disk", settings)
}

// SetClock replaces the node's clock settings. They are applied again after every restart.
func (n *Node) SetClock(ctx context.Context, settings ClockSettings) error {
	if limit := maxClockOffset.Milliseconds(); settings.OffsetMilliseconds < -limit || settings.OffsetMilliseconds > limit {
		return api.Errorf(api.CodeInvalidArgument, "offset_ms %d must be between %d and %d", settings.OffsetMilliseconds, -limit, limit)
	}
	return n.setFault(ctx, "/debug/clock", settings)
}

func (n *Node) setFault(ctx context.Context, path string, settings any) error {
	n.faultsMutex.Lock()
	n.faults[path] = settings
	n.faultsMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 3*requestTimeout)
	defer cancel()
	return n.applyFaults(ctx)
}

// applyFaults retries while the node starts. A node that is down or paused gets its faults when it runs again.
func (n *Node) applyFaults(ctx context.Context) error {
	return Poll(ctx, func() error {
		if !n.IsActive() {
			return nil
		}
		n.faultsMutex.Lock()
		defer n.faultsMutex.Unlock()
		for path, settings := range n.faults {
			if err := CallJSON(ctx, n.httpClient, http.MethodPut, n.URL(path), settings, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

// Poll calls attempt until it returns nil. The interval is 4% of the time
// elapsed, from 10 ms to 1 s. When ctx ends, the error includes the last failure.
func Poll(ctx context.Context, attempt func() error) error {
	start := time.Now()
	var lastFailure error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if lastFailure == nil || ctx.Err() != context.DeadlineExceeded {
			lastFailure = err
		}
		if notify.Sleep(ctx, min(max(time.Since(start)/25, minPollInterval), maxPollInterval)) != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastFailure)
		}
	}
}
