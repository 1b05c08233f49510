package join

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/shipping/health"
)

// correctionTimeout bounds the request for corrected settings of a node that cannot start.
const correctionTimeout = 10 * time.Second

var _ node.Supervisor = (*Machine)(nil)

type failedStart struct {
	template string
	err      error
}

// Run calls serve, which runs the node or worker, and maintains the machine's files until that returns.
// It calls serve again after the realm has moved, and if a node that could not start has other settings to try.
func (m *Machine) Run(ctx context.Context, serve func(context.Context) error) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { m.runRenewals(ctx) })
	if err := m.prepareNode(ctx); err != nil {
		return err
	}
	background.Go(func() { m.maintainMembership(ctx) })
	for {
		isRestart, err := m.serveUntilRestart(ctx, serve)
		if ctx.Err() != nil || !isRestart && (err == nil || !m.replaceTemplate(ctx, err)) {
			return err
		}
	}
}

func (m *Machine) serveUntilRestart(ctx context.Context, serve func(context.Context) error) (isRestart bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		select {
		case <-m.restartDue:
			slog.Warn("restarting, because nodes of the realm have other addresses")
			isRestart = true
			cancel()
		case <-ctx.Done():
		}
	})
	err := serve(ctx)
	cancel()
	watcher.Wait()
	return isRestart, err
}

// replaceTemplate reports whether a node has failed before its start, and now has a configuration with another template.
// That is the last one that has worked, or else a correction from headquarters.
func (m *Machine) replaceTemplate(ctx context.Context, err error) bool {
	m.mutex.Lock()
	failure := failedStart{template: m.loadedTemplate, err: err}
	isStartFailure := m.state.Role == api.MachineNode && !m.hasStarted
	hasEarlier := isStartFailure && m.state.StartedTemplate != nil && *m.state.StartedTemplate != failure.template
	if hasEarlier {
		m.failedStart = &failure
	}
	m.mutex.Unlock()
	if !isStartFailure {
		return false
	}
	if hasEarlier {
		slog.Error("the node cannot start with enrollment.site of headquarters; it uses the previous value", "error", failure.err)
		return m.updateState(func(*State) {}) == nil
	}
	ctx, cancel := context.WithTimeout(ctx, correctionTimeout)
	defer cancel()
	_, _ = m.Renew(ctx) // The failure of the start is reported instead.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.template != failure.template
}

// LoadConfig returns the configuration with which the node starts.
func (m *Machine) LoadConfig() (node.Config, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	config, err := node.LoadConfig(m.LocateFile(ConfigFileName))
	config.Supervisor, m.loadedTemplate, m.hasStarted = m, m.template, false
	return config, err
}

// RecordStart implements node.Supervisor.
func (m *Machine) RecordStart() {
	// A full disk must not stop the node. It then lacks only the way back to this template.
	_ = m.updateState(func(state *State) {
		m.hasStarted, state.StartedTemplate = true, new(m.loadedTemplate)
	})
}

// FindUplink implements node.Supervisor.
func (m *Machine) FindUplink(realm string) *node.Uplink {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index := slices.IndexFunc(m.config.Uplinks, func(uplink node.Uplink) bool { return uplink.Realm == realm }); index >= 0 {
		return &m.config.Uplinks[index]
	}
	return nil
}

// CheckVoters implements node.Supervisor.
func (m *Machine) CheckVoters(listMembers func() []api.Member) error {
	if m.hasHadVoters.Load() {
		return nil
	}
	state, voterCount := m.State(), 0
	for _, member := range listMembers() {
		if !member.Learner && !slices.Contains(state.Admission.GetReplaces(), member.Name) {
			voterCount++
		}
	}
	nodeCount := state.Admission.GetInitialNodeCount()
	if required := enrollment.CountInitialVoters(nodeCount); voterCount < required {
		return api.Errorf(api.CodeUnavailable, "realm %[1]q was invited with %[2]d nodes, and accepts appends once %[3]d have joined, but has %[4]d; "+
			"to start it with those that have enrolled, run `realmlog site cancel %[1]s` at headquarters", state.Realm, nodeCount, required, voterCount)
	}
	m.hasHadVoters.Store(true)
	return nil
}

// GetInitialNodeCount implements node.Supervisor.
func (m *Machine) GetInitialNodeCount() uint32 { return m.State().Admission.GetInitialNodeCount() }

// ListProblems implements node.Supervisor.
func (m *Machine) ListProblems() (problems []api.HealthProblem) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.renewalProblem != "" {
		problems = append(problems, api.HealthProblem{Kind: health.RenewalFailing, Message: m.renewalProblem})
	}
	if failure := m.failedStart; failure != nil && failure.template == m.state.Settings.NodeTemplate {
		problems = append(problems, api.HealthProblem{Kind: health.SettingsNotApplied, Message: fmt.Sprintf("runs with the previous enrollment.site, because it could not start with the current one: %v", failure.err)})
	}
	return problems
}
