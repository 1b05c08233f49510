package kafkaapi

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

// Timestamps that ask for an end of a partition.
const (
	latestTimestamp   = -1
	earliestTimestamp = -2
)

// maxTimestamp, in milliseconds, follows every commit time and fits the microseconds of the store.
const maxTimestamp = 1 << 50

// seekPageEvents is the length of the pages that look for the first record at a time. They may start with saves of consumers.
const seekPageEvents = 16

func (c *connection) listOffsets(ctx context.Context, request *kmsg.ListOffsetsRequest) (kmsg.Response, error) {
	list, err := c.listOrigins(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var seeks errgroup.Group
	seeks.SetLimit(maxConcurrentReads)
	response := request.ResponseKind().(*kmsg.ListOffsetsResponse)
	for _, topic := range request.Topics {
		view, topicCode := c.findTopic(topic.Topic)
		results := make([]kmsg.ListOffsetsResponseTopicPartition, len(topic.Partitions))
		for index, requested := range topic.Partitions {
			result := &results[index]
			*result = kmsg.ListOffsetsResponseTopicPartition{Partition: requested.Partition, ErrorCode: topicCode, Timestamp: -1, Offset: -1, LeaderEpoch: -1}
			var found partition
			if topicCode == 0 {
				found, result.ErrorCode = view.findPartition(list, requested.Partition)
			}
			switch {
			case result.ErrorCode != 0:
			case requested.Timestamp == earliestTimestamp:
				result.Offset = 0
			case requested.Timestamp == latestTimestamp && found.isSelected && found.origin.IsEndUnknown:
				result.ErrorCode = kerr.NotLeaderForPartition.Code
			case requested.Timestamp == latestTimestamp:
				result.Offset = found.findEndOffset()
			case requested.Timestamp < 0:
				result.ErrorCode = kerr.UnsupportedVersion.Code
			case found.isSelected:
				seeks.Go(func() error {
					if err := c.seekTime(ctx, found, requested.Timestamp, result); err != nil {
						result.ErrorCode = c.convertReadError(found, err)
					}
					return nil
				})
			}
		}
		response.Topics = append(response.Topics, kmsg.ListOffsetsResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return response, seeks.Wait()
}

// seekTime sets result to the first record at or after timestamp, if there is one.
func (c *connection) seekTime(ctx context.Context, p partition, timestamp int64, result *kmsg.ListOffsetsResponseTopicPartition) error {
	ctx, endCall := c.startCall(ctx)
	defer endCall()
	request := api.ReadEventsRequest{Realm: p.origin.Realm, Filter: p.topic.filter, Limit: seekPageEvents}
	request.Filter.Since = time.UnixMilli(min(timestamp, maxTimestamp))
	for {
		page, err := c.readPage(ctx, p, request)
		if err != nil {
			return err
		}
		for index := range page.Events {
			if event := &page.Events[index]; !isProgressEvent(event) {
				result.Offset = p.encodeOffset(event.Cursor) - 1
				result.Timestamp = event.Time.UnixMilli()
				return nil
			}
		}
		if page.End && (page.Cursor < p.origin.End || p.origin.IsEndUnknown) {
			return api.Errorf(api.CodeUnavailable, "this node is still copying the mirror of realm %q", p.origin.Realm)
		}
		if page.End {
			return nil
		}
		request.After = page.Cursor
	}
}
