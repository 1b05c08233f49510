package interfaces

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/test/harness"
)

func TestTimeFiltersDoNotMakeAConsumerSkipEvents(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	node.post(t, "/v1/streams/hq/first", formatAppend(0, 1, "0"))
	require.Contains(t, local.RunCommand("hq", "replay", "--consumer=warehouse", "--since=24h").Stdout, "hq/first")
	node.post(t, "/v1/streams/hq/second", formatAppend(0, 1, "0"))
	resumed := local.RunCommand("hq", "replay", "--consumer=warehouse", "--since=0s").Stdout
	require.Contains(t, resumed, "hq/second")
	require.NotContains(t, resumed, "hq/first")

	require.Contains(t, local.RunCommand("hq", "replay", "--consumer=daily", "--until=2200-01-01").Stderr, "needs a realm to use until")
	require.Contains(t, local.RunCommand("hq", "replay", "--consumer=daily", "--until=2200-01-01", "--realm=hq").Stdout, "hq/second")
}

func TestEmptyEventIDFlagIsRefused(t *testing.T) {
	t.Parallel()
	local, _ := startSingleNode(t)
	require.Contains(t, local.RunCommand("hq", "append", "hq/a", "--type=Opened", "--data={}", "--id=").Stderr, "event id is required")
	require.NotContains(t, local.RunCommand("hq", "streams").Stdout, "hq/a")
}

func TestBackwardStreamReadWithoutAStartBeginsAtTheNewestEventOrIsRefused(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	node.post(t, "/v1/streams/hq/a", formatAppend(0, 3, "0"))
	var versions []api.Version
	for event, err := range api.ReadStreamEvents(t.Context(), local.NewClient("hq"), api.ReadStreamRequest{Stream: "hq/a", Backward: true, Limit: 1}) {
		require.NoError(t, err)
		require.NotContains(t, versions, event.Version)
		versions = append(versions, event.Version)
	}
	require.Equal(t, []api.Version{2, 1, 0}, versions)
	require.Contains(t, local.RunCommand("hq", "read", "hq/a", "--backward", "--from=0", "--limit=1").Stdout, "hq/a@0")

	connection, err := grpc.NewClient(local.Node("hq-1").GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	withoutStart := &pb.ReadStreamRequest{Stream: "hq/a", Backward: true}
	_, err = pb.NewStoreClient(connection).ReadStream(t.Context(), withoutStart)
	require.ErrorContains(t, err, "needs from_version")
	pages, err := pb.NewStoreClient(connection).SubscribeStream(t.Context(), withoutStart)
	require.NoError(t, err)
	_, err = pages.Recv()
	require.ErrorContains(t, err, "needs from_version")
	for expectedVersion, from := range map[int64]*int64{2: new(int64(api.StreamEnd)), 0: new(int64(0))} {
		page, err := pb.NewStoreClient(connection).ReadStream(t.Context(), &pb.ReadStreamRequest{Stream: "hq/a", FromVersion: from, Backward: true})
		require.NoError(t, err)
		require.Equal(t, expectedVersion, page.Events[0].Version)
	}
}

func TestConsumerDoesNotSkipEventsThatAPipeDiscards(t *testing.T) {
	t.Parallel()
	_, node := startSingleNode(t)
	node.post(t, "/v1/streams/hq/a", formatAppend(0, 3, "0"))
	arguments := []string{"replay", "--endpoint", string(node), "--stream-prefix=hq/a", "--consumer=warehouse"}
	for _, isInterrupted := range []bool{false, true} {
		var messages strings.Builder
		command := harness.NewCommand(t.Context(), t, arguments...)
		command.Stderr = &messages
		pipe, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = pipe.Read(make([]byte, 1))
		require.NoError(t, err)
		if isInterrupted {
			require.NoError(t, command.Process.Signal(os.Interrupt))
			require.NoError(t, command.Wait())
		} else {
			require.NoError(t, pipe.Close())
			require.Error(t, command.Wait())
			require.Contains(t, messages.String(), "the reader has closed the pipe")
		}
	}
	for _, expectedCount := range []int{3, 0} {
		output, err := harness.NewCommand(t.Context(), t, arguments...).Output()
		require.NoError(t, err)
		require.Equal(t, expectedCount, strings.Count(string(output), "\n"))
	}
}
