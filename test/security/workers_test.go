package security_test

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func (f fixture) appendWorkerEvent(store api.Store, worker, eventType, nonce string) error {
	part := newAppend("hq/build/worker/"+worker, eventType)
	part.Events[0].Data = fmt.Appendf(nil, `{"nonce": %q, "slots": 1}`, nonce)
	return extractError(store.Append(f.t.Context(), part))
}

func TestNameOfALiveWorkerIsBoundToItsUser(t *testing.T) {
	f := startFleet(t, harness.Options{})
	admin := f.NewClient("hq")
	owner, other := f.connectClient(f.addUser("board-1", "worker"), "hq"), f.connectClient(f.addUser("board-2", "worker"), "hq")
	for name, releaseName := range map[string]func(string) error{
		"stopped": func(name string) error { return f.appendWorkerEvent(owner, name, "WorkerStopped", "second") },
		"lost":    func(name string) error { return f.appendWorkerEvent(admin, name, "WorkerLost", "second") },
		"drained": func(name string) error {
			return extractError(admin.DrainWorker(t.Context(), api.DrainWorkerRequest{Name: name}))
		},
	} {
		require.NoError(t, f.appendWorkerEvent(owner, name, "WorkerRegistered", "first"))
		require.NoError(t, f.appendWorkerEvent(owner, name, "WorkerRegistered", "second"))
		require.NoError(t, f.appendWorkerEvent(owner, name, "WorkerStopped", "first"))
		requireDenied(t, f.appendWorkerEvent(other, name, "WorkerRegistered", "third"), f.appendWorkerEvent(other, name, "WorkerStopped", "second"))
		require.NoError(t, releaseName(name))
		require.NoError(t, f.appendWorkerEvent(other, name, "WorkerRegistered", "third"), name)
		requireDenied(t, f.appendWorkerEvent(owner, name, "WorkerRegistered", "fourth"))
	}

	for index := range 20 {
		var group sync.WaitGroup
		var successCount atomic.Int32
		for _, store := range []api.Store{owner, other} {
			group.Go(func() {
				if f.appendWorkerEvent(store, fmt.Sprint("concurrent-", index), "WorkerRegistered", "first") == nil {
					successCount.Add(1)
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 1, successCount.Load())
	}
}

func TestWorkerDerivesAnotherNameIfItsHostNameIsBoundToAnotherUser(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Workers: 1}})
	hostName, err := os.Hostname()
	require.NoError(t, err)
	owner := f.connectClient(f.addUser("board-1", "worker"), "hq")
	require.NoError(t, f.appendWorkerEvent(owner, hostName, "WorkerRegistered", "first"))
	arguments := []string{
		"worker", "--work-dir", harness.CreateFleetDirectory(t), "--endpoint", f.Node("hq-1").GRPCAddress,
		"--ca", f.Certificates().AdminLogin().CA, "--cert", f.locateCertificate("hq", "client-worker"),
	}
	require.Contains(t, harness.RunCommand(t, append(arguments, "--name", hostName)...).Stderr, `belongs to user "board-1"`)

	clone := harness.NewCommand(t.Context(), t, arguments...)
	require.NoError(t, clone.Start())
	t.Cleanup(func() { _ = clone.Wait() })
	require.True(t, buildtest.PollUntil(func() bool {
		list, _ := owner.ListWorkers(t.Context(), api.BuildListRequest{State: string(api.WorkerReady)})
		return len(list.Workers) == 3
	}))
}
