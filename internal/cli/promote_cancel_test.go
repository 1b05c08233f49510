package cli

import (
	"bytes"
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
	"github.com/kolvana/realmlog/internal/server/service"
)

// leaderBackend is the ready leader of realm hq.
type leaderBackend struct{ service.Backend }

func (b leaderBackend) ReadStatus(ctx context.Context, _ api.StatusRequest) (api.Status, error) {
	return b.BriefStatus(ctx)
}

func (leaderBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{Realm: "hq", Node: "hq-1", State: api.StateLeader, Leader: "hq-1", Term: 1, Ready: true}, nil
}

// promotionRecorder sends each request of Promote to requests.
type promotionRecorder struct {
	api.Maintenance
	requests chan api.PromoteRequest
}

func (r promotionRecorder) Promote(_ context.Context, request api.PromoteRequest) (api.Promotion, error) {
	r.requests <- request
	return api.Promotion{Realm: "hq", ParentPosition: 7, IsLossless: true, IsComplete: !request.DryRun, Logs: []api.RestoredLog{{Name: "hq", Position: 7}}}, nil
}

func TestEveryRequestOfPromoteWithCancelIsACancel(t *testing.T) {
	for flag, expected := range map[string]struct {
		text    string
		dryRuns []bool
	}{
		"--yes":       {"canceled the planned switch", []bool{true, false}},
		"--dry-run":   {"would cancel the planned switch", []bool{true}},
		"--yes=false": {"pass --yes to cancel the planned switch", []bool{true}},
	} {
		recorder := promotionRecorder{requests: make(chan api.PromoteRequest, 100)}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpcapi.NewServer(grpcapi.Config{Backend: leaderBackend{}, Maintenance: recorder, StatusChanged: func() <-chan struct{} { return nil }})
		go func() { _ = server.Serve(budget.New(budget.DefaultCapacity).WrapListener(listener, 100)) }()
		t.Cleanup(server.Stop)

		var output bytes.Buffer
		command := newRootCommand()
		command.SetIn(new(bytes.Buffer))
		command.SetOut(&output)
		command.SetArgs([]string{"promote", "--cancel", flag, "--no-discovery", "--endpoint", listener.Addr().String()})
		if err := command.ExecuteContext(t.Context()); flag == "--yes=false" {
			require.ErrorContains(t, err, expected.text)
		} else {
			require.NoError(t, err, flag)
			require.Contains(t, output.String(), expected.text)
		}
		var dryRuns []bool
		for len(recorder.requests) > 0 {
			request := <-recorder.requests
			require.True(t, request.Cancel, flag)
			dryRuns = append(dryRuns, request.DryRun)
		}
		require.Equal(t, expected.dryRuns, dryRuns, flag)
	}
}
