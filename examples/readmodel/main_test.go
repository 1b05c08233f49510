package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/harness"
)

// instanceVariable makes the test binary run the command.
const instanceVariable = "READMODEL_TEST_INSTANCE"

func TestMain(m *testing.M) {
	if os.Getenv(instanceVariable) != "" {
		main()
		return
	}
	m.Run()
}

func readStock(t *testing.T, stock *model) (quantities map[string]int64) {
	var encoded []byte
	require.NoError(t, stock.database.QueryRowContext(t.Context(), `SELECT json_group_object(item, quantity) FROM stock`).Scan(&encoded))
	require.NoError(t, json.Unmarshal(encoded, &quantities))
	return quantities
}

// appendChanges appends positive deltas, so that a repeated event cannot cancel out, and adds them to expected.
func appendChanges(t *testing.T, store api.Store, site string, random *rand.Rand, expected map[string]int64) {
	appends := make([]api.StreamAppend, 20)
	for index := range appends {
		item := fmt.Sprint("item-", index)
		appends[index] = api.StreamAppend{Stream: site + "/inventory/" + item, ExpectedVersion: api.AnyVersion}
		for range 10 {
			delta := 1 + random.Int64N(1000)
			expected[item] += delta
			data := fmt.Appendf(nil, `{"item": %q, "delta": %d}`, item, delta)
			appends[index].Events = append(appends[index].Events, api.NewEvent{ID: fmt.Sprint(random.Uint64()), Type: "StockChanged", Data: data})
		}
	}
	_, err := store.Append(t.Context(), appends...)
	require.NoError(t, err)
}

func TestThreeInstancesKeepExactTotalsThroughKills(t *testing.T) {
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}})
	path := filepath.Join(t.TempDir(), "stock.db")
	stock, err := openModel(t.Context(), path)
	require.NoError(t, err)
	defer stock.database.Close()
	startInstance := func() *exec.Cmd {
		command := exec.CommandContext(t.Context(), os.Args[0], "-endpoint", local.Node("hq-1").GRPCAddress, "-database", path, "-lease-timeout=2s")
		command.Env, command.Stderr = append(os.Environ(), instanceVariable+"=1"), os.Stderr
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, command.Start())
		return command
	}
	killInstance := func(command *exec.Cmd) {
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
	}
	instances := []*exec.Cmd{startInstance(), startInstance(), startInstance()}
	random, expected := rand.New(rand.NewPCG(1, 0)), map[string]int64{}
	for round := range 9 {
		before := readStock(t, stock)
		for _, site := range []string{"site-01", "site-02"} {
			appendChanges(t, local.NewClient(site), site, random, expected)
		}
		// The kill then finds commits that the group has not saved, or an open transaction.
		require.Eventually(t, func() bool { return !maps.Equal(before, readStock(t, stock)) }, harness.Timeout, 5*time.Millisecond)
		killInstance(instances[round%3])
		instances[round%3] = startInstance()
	}
	hq := local.NewClient("hq")
	local.WaitForMirror("hq", "site-01")
	local.WaitForMirror("hq", "site-02")
	harness.WaitUntil(t, func(ctx context.Context) error {
		status, err := client.DescribeGroup(ctx, hq, groupName)
		if err == nil && (status.LagEvents > 0 || status.Rebalancing || status.CountMembers() != len(instances)) {
			err = fmt.Errorf("the group has status %+v", status)
		}
		return err
	})
	for _, instance := range instances {
		killInstance(instance)
	}
	require.Equal(t, expected, readStock(t, stock))
}

func TestInstanceWithAnOutdatedTokenCommitsNothing(t *testing.T) {
	path, events := filepath.Join(t.TempDir(), "stock.db"), []api.Event{{NewEvent: api.NewEvent{Data: []byte(`{"item": "seeds", "delta": 5}`)}}}
	openInstance := func() *model {
		opened, err := openModel(t.Context(), path)
		require.NoError(t, err)
		t.Cleanup(func() { _ = opened.database.Close() })
		_, err = opened.loadTokens(t.Context(), []int{0})
		require.NoError(t, err)
		return opened
	}
	paused, successor := openInstance(), openInstance()
	require.NoError(t, successor.applyEvents(t.Context(), events, map[int]api.Token{0: "next"}))
	require.ErrorIs(t, paused.applyEvents(t.Context(), events, map[int]api.Token{0: "next"}), errTokenChanged)
	require.Equal(t, map[string]int64{"seeds": 5}, readStock(t, paused))
}
