package kafka

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func (f fixture) joinGroup(name, topic string, options ...kgo.Opt) *kgo.Client {
	return f.connectConsumer(append(options, kgo.ConsumerGroup(name), kgo.ConsumeTopics(topic), kgo.DisableAutoCommit())...)
}

// commitOffset commits as a tool does, and returns the error of the partition.
func (f fixture) commitOffset(client *kgo.Client, group string, number int32, offset int64) error {
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group = group
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: orderTopic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: number, Offset: offset}}}}
	response, err := request.RequestWith(f.newContext(), client)
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
}

func (f fixture) fetchOffset(client *kgo.Client, group string, number int32) int64 {
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group = group
	request.Topics = []kmsg.OffsetFetchRequestTopic{{Topic: orderTopic, Partitions: []int32{number}}}
	response, err := request.RequestWith(f.newContext(), client)
	require.NoError(f.t, err)
	require.Zero(f.t, response.ErrorCode)
	return response.Topics[0].Partitions[0].Offset
}

// idSet has the IDs that the members of a group have received.
type idSet struct {
	mutex sync.Mutex
	ids   map[string]bool
}

// runMember polls and commits until consumer is closed.
func (s *idSet) runMember(ctx context.Context, consumer *kgo.Client) {
	for {
		fetches := consumer.PollFetches(ctx)
		if fetches.IsClientClosed() || ctx.Err() != nil {
			return
		}
		s.mutex.Lock()
		for _, id := range listIDs(fetches.Records()) {
			s.ids[id] = true
		}
		s.mutex.Unlock()
		_ = consumer.CommitUncommittedOffsets(ctx) // A failed commit only repeats records.
	}
}

func (s *idSet) waitForIDs(t *testing.T, expected []string) {
	harness.WaitUntil(t, func(context.Context) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, id := range expected {
			if !s.ids[id] {
				return fmt.Errorf("no member has received %q", id)
			}
		}
		return nil
	})
}

func TestGroups(t *testing.T) {
	local := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}})
	first := local.appendEvents("site-01/orders/a", "first", 10)

	t.Run("a member continues at the committed offset, which a tool can set only without members", func(t *testing.T) {
		f := local.withTest(t)
		member := f.joinGroup("resume", orderTopic)
		records := f.pollRecords(member, 4)
		require.NoError(t, member.CommitRecords(f.newContext(), records...))
		tool := f.connectConsumer()
		require.ErrorIs(t, f.commitOffset(tool, "resume", 1, 0), kerr.UnknownMemberID)
		member.Close()
		member = f.joinGroup("resume", orderTopic)
		require.Equal(t, first[4:], listIDs(f.pollRecords(member, 6)))
		member.Close()
		require.NoError(t, f.commitOffset(tool, "resume", 1, records[1].Offset))
		require.ErrorIs(t, f.commitOffset(tool, "resume", 2, 0), kerr.UnknownTopicOrPartition)
		require.Equal(t, first[1:], listIDs(f.pollRecords(f.joinGroup("resume", orderTopic), 9)))

		listed, err := kmsg.NewPtrListGroupsRequest().RequestWith(f.newContext(), tool)
		require.NoError(t, err)
		require.Equal(t, []kmsg.ListGroupsResponseGroup{{Group: "resume", ProtocolType: "consumer"}}, listed.Groups)
	})

	t.Run("a commit that passes only commits appends nothing", func(t *testing.T) {
		f := local.withTest(t)
		tool := f.connectConsumer()
		readVersion := func() api.Version {
			page, err := f.NewClient("hq").ReadStream(f.newContext(), api.ReadStreamRequest{Stream: "hq/consumer/kafka/idle"})
			require.NoError(t, err)
			return page.LastVersion
		}
		for range 3 {
			require.NoError(t, f.commitOffset(tool, "idle", 0, f.listOffset(tool, orderTopic, 0, -1)))
		}
		require.EqualValues(t, 0, readVersion())
		f.appendEvents("hq/orders/a", "own", 1)
		require.NoError(t, f.commitOffset(tool, "idle", 0, f.listOffset(tool, orderTopic, 0, -1)))
		require.EqualValues(t, 1, readVersion())
	})

	t.Run("an acknowledged commit is stored, and leaves no lag", func(t *testing.T) {
		f := local.withTest(t)
		tool := f.connectConsumer()
		for round := range 2 {
			f.appendEvents("hq/other", fmt.Sprint("omitted-", round), 3)
			endOffset := f.listOffset(tool, orderTopic, 0, -1)
			require.NoError(t, f.commitOffset(tool, "lag", 0, endOffset))
			require.Equal(t, endOffset, f.fetchOffset(tool, "lag", 0))
			require.Equal(t, endOffset, f.listOffset(tool, orderTopic, 0, -1))
		}
	})

	t.Run("members share the partitions and miss nothing when the coordinator is killed", func(t *testing.T) {
		f := local.withTest(t)
		received := idSet{ids: map[string]bool{}}
		var members sync.WaitGroup
		t.Cleanup(members.Wait)
		startMember := func() *kgo.Client {
			consumer := f.joinGroup("shared", orderTopic, kgo.SessionTimeout(10*time.Second))
			members.Go(func() { received.runMember(t.Context(), consumer) })
			return consumer
		}
		leaving := startMember()
		startMember()
		harness.WaitUntil(t, func(ctx context.Context) error {
			response, err := (&kmsg.DescribeGroupsRequest{Groups: []string{"shared"}}).RequestWith(ctx, leaving)
			if err == nil && (response.Groups[0].State != "Stable" || len(response.Groups[0].Members) != 2) {
				err = fmt.Errorf("the group is %+v", response.Groups[0])
			}
			return err
		})
		appendEverywhere := func(prefix string) []string {
			return append(f.appendEvents("hq/orders/a", prefix+"-hq", 5), f.appendEvents("site-01/orders/a", prefix+"-site", 5)...)
		}
		received.waitForIDs(t, append(appendEverywhere("both"), first...))
		f.Kill(f.WaitForLeader("hq").Name)
		received.waitForIDs(t, appendEverywhere("killed"))
		leaving.Close()
		received.waitForIDs(t, appendEverywhere("alone"))
	})
}

func TestGroupReadsASiteThatIsAddedLaterFromItsStart(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	f.Kill("site-01-1")
	f.Wipe("hq-1", "site-01-1")
	f.initializeRealm("hq")
	f.appendEvents("hq/orders/a", "before the group", 1)
	fromLatest := kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd())
	member := f.joinGroup("latest", orderTopic, fromLatest)
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := f.NewClient("hq").ReadStream(ctx, api.ReadStreamRequest{Stream: "hq/consumer/kafka/latest"})
		return err
	})
	member.Close()

	f.initializeRealm("site-01")
	early := f.appendEvents("site-01/orders/a", "early", 3)
	f.WaitForMirror("hq", "site-01")
	require.EqualValues(t, -1, f.fetchOffset(f.connectConsumer(), "latest", 0))
	require.Equal(t, early, listIDs(f.pollRecords(f.joinGroup("latest", orderTopic, fromLatest), len(early))))
}
