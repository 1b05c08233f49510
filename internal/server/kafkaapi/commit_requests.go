package kafkaapi

import (
	"context"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

const (
	maxCommitMetadataBytes = 4 << 10
	// ownPartition is that of the local realm, to which commits are appended.
	ownPartition = 0
)

// partitionCommit is a valid offset of a request.
type partitionCommit struct {
	partition
	number   int32
	offset   int64
	metadata string
	result   *kmsg.OffsetCommitResponseTopicPartition
}

func (c *connection) commitOffsets(ctx context.Context, request *kmsg.OffsetCommitRequest) kmsg.Response {
	ctx, endCall := c.startCall(ctx)
	defer endCall()
	var list originList
	_, groupCode := c.checkGroup(ctx, request.Group, auth.RoleAppend)
	if groupCode == 0 {
		var err error
		list, err = c.listOrigins(ctx)
		groupCode = c.convertGroupError(request.Group, err)
	}
	response := request.ResponseKind().(*kmsg.OffsetCommitResponse)
	var commits []partitionCommit
	for _, topic := range request.Topics {
		results := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		for index, requested := range topic.Partitions {
			commit := partitionCommit{number: requested.Partition, offset: requested.Offset, result: &results[index]}
			if requested.Metadata != nil {
				commit.metadata = *requested.Metadata
			}
			results[index] = kmsg.OffsetCommitResponseTopicPartition{Partition: requested.Partition, ErrorCode: groupCode}
			if groupCode == 0 {
				results[index].ErrorCode = c.resolveCommit(list, topic.Topic, &commit)
			}
			if results[index].ErrorCode == 0 {
				commits = append(commits, commit)
			}
		}
		response.Topics = append(response.Topics, kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	if len(commits) > 0 {
		groupCode = c.storeCommits(ctx, request, commits, len(list.Origins))
	}
	for _, commit := range commits {
		commit.result.ErrorCode = groupCode
	}
	return response
}

// resolveCommit sets the partition of commit, or returns an error code.
func (c *connection) resolveCommit(list originList, topicName string, commit *partitionCommit) int16 {
	view, errorCode := c.findTopic(topicName)
	switch {
	case errorCode != 0:
	case len(commit.metadata) > maxCommitMetadataBytes:
		errorCode = kerr.OffsetMetadataTooLarge.Code
	case !utf8.ValidString(commit.metadata):
		errorCode = kerr.InvalidRequest.Code
	default:
		commit.partition, errorCode = view.findPartition(list, commit.number)
	}
	return errorCode
}

// storeCommits stores all of commits or none, and returns their error code.
func (c *connection) storeCommits(ctx context.Context, request *kmsg.OffsetCommitRequest, commits []partitionCommit, partitionCount int) int16 {
	stream := c.findGroupStream(request.Group)
	unlock, err := c.commits.lockGroup(ctx, stream)
	if err != nil {
		return c.convertGroupError(request.Group, err)
	}
	defer unlock()
	// The admission follows the read, so a commit of another coordinator either precedes it or fails the expected version.
	offsets, err := c.commits.readOffsets(ctx, stream)
	if err != nil {
		return c.convertGroupError(request.Group, err)
	}
	errorCode := c.updateGroup(ctx, request.Group, auth.RoleAppend, func(g *group, now time.Time) int16 {
		return g.admitCommit(now, memberKey{request.MemberID, request.InstanceID}, request.Generation)
	})
	isChanged := false
	for _, commit := range commits {
		isChanged = offsets.setOffset(commit.topic.name, commit.number, commit.offset, commit.metadata) || isChanged
		offsets.addTopic(commit.topic.name, partitionCount)
	}
	if errorCode != 0 || !isChanged {
		return errorCode
	}
	return c.convertGroupError(request.Group, c.commits.writeOffsets(ctx, stream, offsets))
}

// convertGroupError returns 0 for nil. An unknown outcome makes the client find the coordinator and repeat its request.
func (c *connection) convertGroupError(name string, err error) int16 {
	code := api.CodeOf(err)
	switch {
	case err == nil:
		return 0
	case api.IsTransient(err) || code == api.CodeOutcomeUnknown || code == api.CodeWrongExpectedVersion:
		return kerr.CoordinatorNotAvailable.Code
	}
	c.logWarning("refusing a request of a Kafka group", "group", name, "address", c.conn.RemoteAddr().String(), "error", err)
	switch code {
	case api.CodePermissionDenied:
		return kerr.GroupAuthorizationFailed.Code
	case api.CodeInvalidArgument, api.CodeStreamSealed:
		return kerr.InvalidGroupID.Code
	case api.CodeTooLarge:
		return kerr.InvalidCommitOffsetSize.Code
	}
	return kerr.CoordinatorNotAvailable.Code
}

func (c *connection) fetchOffsets(ctx context.Context, request *kmsg.OffsetFetchRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.OffsetFetchResponse)
	offsets := new(groupOffsets)
	if _, response.ErrorCode = c.checkGroup(ctx, request.Group, auth.RoleRead); response.ErrorCode == 0 {
		response.ErrorCode = c.convertGroupError(request.Group, c.loadOffsets(ctx, request, offsets))
	}
	topics := request.Topics
	if topics == nil {
		for _, name := range slices.Sorted(maps.Keys(offsets.Offsets)) {
			topics = append(topics, kmsg.OffsetFetchRequestTopic{Topic: name, Partitions: slices.Sorted(maps.Keys(offsets.Offsets[name]))})
		}
	}
	for _, topic := range topics {
		results := make([]kmsg.OffsetFetchResponseTopicPartition, len(topic.Partitions))
		for index, number := range topic.Partitions {
			results[index] = kmsg.OffsetFetchResponseTopicPartition{
				Partition: number, Offset: offsets.findOffset(topic.Topic, number), LeaderEpoch: -1, Metadata: new(offsets.Metadata[topic.Topic][number]), ErrorCode: response.ErrorCode,
			}
			// A request that repeats a partition must not multiply its metadata.
			delete(offsets.Metadata[topic.Topic], number)
		}
		response.Topics = append(response.Topics, kmsg.OffsetFetchResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return response
}

// loadOffsets sets offsets to those of the group of request, unless it fails.
func (c *connection) loadOffsets(ctx context.Context, request *kmsg.OffsetFetchRequest, offsets *groupOffsets) error {
	ctx, endCall := c.startCall(ctx)
	defer endCall()
	stream := c.findGroupStream(request.Group)
	unlock, err := c.commits.lockGroup(ctx, stream)
	if err != nil {
		return err
	}
	defer unlock()
	stored, err := c.commits.readOffsets(ctx, stream)
	if err == nil {
		err = c.addRequestedTopics(ctx, request, stored)
	}
	if err == nil {
		*offsets = *stored
	}
	return err
}

// addRequestedTopics stores the count of partitions with which the members of a group start to read a topic. It requires the lock of the group.
func (c *connection) addRequestedTopics(ctx context.Context, request *kmsg.OffsetFetchRequest, offsets *groupOffsets) error {
	var newTopics []string
	for _, topic := range request.Topics {
		if _, isKnown := offsets.InitialPartitionCounts[topic.Topic]; !isKnown && c.views[topic.Topic] != nil {
			newTopics = append(newTopics, topic.Topic)
		}
	}
	hasMembers := false
	if len(newTopics) > 0 {
		c.updateGroup(ctx, request.Group, auth.RoleAppend, func(g *group, _ time.Time) int16 {
			hasMembers = len(g.members) > 0
			return 0
		})
	}
	if !hasMembers {
		return nil
	}
	list, err := c.listOrigins(ctx)
	if err != nil {
		return err
	}
	for _, name := range newTopics {
		offsets.addTopic(name, len(list.Origins))
	}
	// A full disk must not keep the members from reading. Their first commit stores the count.
	if err := c.commits.writeOffsets(ctx, c.findGroupStream(request.Group), offsets); api.CodeOf(err) != api.CodeDiskFull {
		return err
	}
	return nil
}
