package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"sync"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
)

// natsLog holds the events of one realm. Each event stream is one subject of one
// JetStream file stream, its shard. An append's condition is the subject's last
// sequence, and its event ID is the message ID.
type natsLog struct {
	withoutStreamReads
	shards []natsShard
	// subjects is indexed by stream index.
	subjects []natsSubject
	// batchMutex keeps the messages of an unconditional batch consecutive.
	batchMutex sync.Mutex
}

type natsShard struct {
	// name is that of the JetStream stream, and the first token of its subjects.
	name string
	// replicaName, if set, is the mirror or sourced stream that replays read instead.
	replicaName string
	clients     []jetstream.JetStream
}

type natsSubject struct {
	name, stream string
	shardIndex   int
	// lastSequence belongs to the stream's only conditional append in flight.
	lastSequence uint64
	// nextVersion assigns versions to unconditional appends, under batchMutex.
	nextVersion api.Version
}

func newNATSLog(realm string, shardCount, streamCount int) *natsLog {
	log := &natsLog{shards: make([]natsShard, shardCount), subjects: make([]natsSubject, streamCount)}
	for index := range log.shards {
		log.shards[index].name = fmt.Sprintf("%s_%d", realm, index)
	}
	for index := range log.subjects {
		shardIndex := index % shardCount
		log.subjects[index] = natsSubject{
			name: log.shards[shardIndex].name + "." + strconv.Itoa(index), stream: realm + "/" + workload.FormatSensorName(index), shardIndex: shardIndex,
		}
	}
	return log
}

func (s *natsShard) newStreamConfig(replicaCount int) jetstream.StreamConfig {
	return jetstream.StreamConfig{Name: s.name, Subjects: []string{s.name + ".*"}, Storage: jetstream.FileStorage, Replicas: replicaCount}
}

// computePosition returns a position that rises from shard to shard.
func (s *natsSubject) computePosition(sequence uint64) api.Position {
	return api.Position(s.shardIndex)<<partitionShift + api.Position(sequence)
}

// Append takes one conditional event, or an unconditional batch of load.Writer.Fill.
func (l *natsLog) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	request := appends[0]
	if request.ExpectedVersion == api.AnyVersion {
		return l.appendBatch(ctx, appends)
	}
	streamIndex, err := parseStreamIndex(request.Stream)
	if err != nil {
		return nil, err
	}
	subject, event := &l.subjects[streamIndex], request.Events[0]
	clients := l.shards[subject.shardIndex].clients
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	acknowledgement, err := clients[streamIndex/len(l.shards)%len(clients)].Publish(ctx, subject.name, event.Data,
		jetstream.WithMsgID(event.ID), jetstream.WithExpectLastSequencePerSubject(subject.lastSequence), jetstream.WithRetryAttempts(0))
	if refusal, ok := errors.AsType[*jetstream.APIError](err); ok && refusal.ErrorCode == jetstream.JSErrCodeStreamWrongLastSequence {
		return nil, api.AsError(err, api.CodeWrongExpectedVersion)
	}
	if err != nil {
		return nil, api.AsError(err, api.CodeOutcomeUnknown)
	}
	subject.lastSequence = acknowledgement.Sequence
	return []api.AppendResult{newAppendResult(request, request.ExpectedVersion+1, subject.computePosition(acknowledgement.Sequence))}, nil
}

// pendingPublish is the last message of one api.StreamAppend. Verification detects the loss of an earlier one.
type pendingPublish struct {
	jetstream.PubAckFuture
	subject      *natsSubject
	firstVersion api.Version
}

func (l *natsLog) appendBatch(ctx context.Context, appends []api.StreamAppend) (results []api.AppendResult, err error) {
	publishes, err := l.publishBatch(appends)
	if err != nil {
		return nil, err
	}
	for index, pending := range publishes {
		select {
		case acknowledgement := <-pending.Ok():
			l.batchMutex.Lock()
			pending.subject.lastSequence = max(pending.subject.lastSequence, acknowledgement.Sequence)
			l.batchMutex.Unlock()
			results = append(results, newAppendResult(appends[index], pending.firstVersion, pending.subject.computePosition(acknowledgement.Sequence)))
		case err := <-pending.Err():
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return results, nil
}

func (l *natsLog) publishBatch(appends []api.StreamAppend) (publishes []pendingPublish, err error) {
	l.batchMutex.Lock()
	defer l.batchMutex.Unlock()
	for _, request := range appends {
		streamIndex, err := parseStreamIndex(request.Stream)
		if err != nil {
			return nil, err
		}
		subject := &l.subjects[streamIndex]
		pending, client := pendingPublish{subject: subject, firstVersion: subject.nextVersion}, l.shards[subject.shardIndex].clients[0]
		for _, event := range request.Events {
			if pending.PubAckFuture, err = client.PublishAsync(subject.name, event.Data, jetstream.WithMsgID(event.ID)); err != nil {
				return nil, err
			}
			subject.nextVersion++
		}
		publishes = append(publishes, pending)
	}
	return publishes, nil
}

// ReadEvents replays one shard after the other, each through one ordered consumer.
func (l *natsLog) ReadEvents(ctx context.Context, _ api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return newReplay(func(visit func(api.Event) error) error {
		versions := make([]api.Version, len(l.subjects))
		for shardIndex, shard := range l.shards {
			err := shard.consumeMessages(ctx, l.findLastSequence(shardIndex), func(sequence uint64, message jetstream.Msg) error {
				_, token, _ := strings.Cut(message.Subject(), ".")
				if token == markerToken {
					return nil
				}
				streamIndex, err := strconv.Atoi(token)
				if err != nil {
					return err
				}
				subject := &l.subjects[streamIndex]
				versions[streamIndex]++
				return visit(api.Event{
					NewEvent: api.NewEvent{ID: message.Headers().Get(jetstream.MsgIDHeader), Data: message.Data()},
					Stream:   subject.stream, Version: versions[streamIndex] - 1, Position: subject.computePosition(sequence),
				})
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// findLastSequence returns the highest acknowledged sequence of a shard.
func (l *natsLog) findLastSequence(shardIndex int) (sequence uint64) {
	for index := shardIndex; index < len(l.subjects); index += len(l.shards) {
		sequence = max(sequence, l.subjects[index].lastSequence)
	}
	return sequence
}

// consumeMessages visits the shard's messages up to the current end, numbered from 1.
func (s *natsShard) consumeMessages(ctx context.Context, lastSequence uint64, visit func(sequence uint64, message jetstream.Msg) error) error {
	var config jetstream.OrderedConsumerConfig
	if s.replicaName == sourcedStreamName {
		config.FilterSubjects = []string{s.name + ".*"}
	}
	consumer, err := retryRequest(ctx, func(ctx context.Context) (jetstream.Consumer, error) {
		return s.clients[0].OrderedConsumer(ctx, cmp.Or(s.replicaName, s.name), config)
	})
	if err != nil {
		return err
	}
	// The consumer may be on a replica that has not yet applied the last acknowledged message.
	messageCount := max(consumer.CachedInfo().NumPending, lastSequence)
	messages, err := consumer.Messages(jetstream.PullMaxMessages(api.MaxPageEvents))
	if err != nil {
		return err
	}
	defer messages.Stop()
	defer context.AfterFunc(ctx, messages.Stop)()
	for index := range messageCount {
		message, err := messages.Next()
		if err != nil {
			return err
		}
		if err := visit(index+1, message); err != nil {
			return err
		}
	}
	return nil
}
