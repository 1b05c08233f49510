package kafkaapi

import (
	"context"
	"encoding/json"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

const (
	// groupStreamPrefix and the name of a group are the NAME of its stream.
	groupStreamPrefix = api.ConsumerStreamPrefix + "kafka/"
	commitEventType   = "KafkaOffsetsCommitted"
	commitLockCount   = 256
)

// groupOffsets is the data of a commit event. Each event has all offsets of its group, so only the last one is ever read.
type groupOffsets struct {
	// Offsets and Metadata are by topic and partition. Metadata omits empty texts.
	Offsets  map[string]map[int32]int64  `json:"offsets"`
	Metadata map[string]map[int32]string `json:"metadata,omitempty"`
	// InitialPartitionCounts has, by topic, the count of partitions when the group started to read it.
	InitialPartitionCounts map[string]int `json:"initial_partition_counts,omitempty"`
	// version and history are those of the event. The next commit expects them, so it cannot overwrite one that it has not read.
	version api.Version
	history api.HistoryID
}

func (o *groupOffsets) setOffset(topic string, number int32, offset int64, metadata string) (isChanged bool) {
	previous, isStored := o.Offsets[topic][number]
	isChanged = !isStored || previous != offset || o.Metadata[topic][number] != metadata
	setPartitionValue(&o.Offsets, topic, number, offset)
	if metadata == "" {
		delete(o.Metadata[topic], number)
	} else {
		setPartitionValue(&o.Metadata, topic, number, metadata)
	}
	return isChanged
}

// addTopic has no effect for a topic that the group has read before.
func (o *groupOffsets) addTopic(topic string, partitionCount int) {
	if o.InitialPartitionCounts == nil {
		o.InitialPartitionCounts = map[string]int{}
	}
	if _, isKnown := o.InitialPartitionCounts[topic]; !isKnown {
		o.InitialPartitionCounts[topic] = partitionCount
	}
}

// findOffset returns 0 for an uncommitted partition that is newer than the group. With unknownOffset, a client
// would by default start at the end, and skip what the new site had sent before the client noticed its partition.
func (o *groupOffsets) findOffset(topic string, number int32) int64 {
	if offset, isStored := o.Offsets[topic][number]; isStored {
		return offset
	}
	if count, isKnown := o.InitialPartitionCounts[topic]; isKnown && int(number) >= count {
		return 0
	}
	return unknownOffset
}

func setPartitionValue[T any](topics *map[string]map[int32]T, topic string, number int32, value T) {
	if *topics == nil {
		*topics = map[string]map[int32]T{}
	}
	if (*topics)[topic] == nil {
		(*topics)[topic] = map[int32]T{}
	}
	(*topics)[topic][number] = value
}

// commitStore keeps the offsets of groups in the log. It caches nothing.
type commitStore struct {
	store api.Store
	locks []chan struct{}
}

func newCommitStore(store api.Store) commitStore {
	created := commitStore{store: store, locks: make([]chan struct{}, commitLockCount)}
	for index := range created.locks {
		created.locks[index] = make(chan struct{}, 1)
	}
	return created
}

// lockGroup orders the commits and reads of the group with stream on this node.
// So the next owner of a partition reads every commit that the previous generation was admitted to make.
func (s commitStore) lockGroup(ctx context.Context, stream string) (unlock func(), _ error) {
	lock := s.locks[xxh3.HashString(stream)%commitLockCount]
	select {
	case lock <- struct{}{}:
		return func() { <-lock }, nil
	case <-ctx.Done():
		return nil, api.AsError(ctx.Err(), api.CodeUnavailable)
	}
}

func (s commitStore) readOffsets(ctx context.Context, stream string) (*groupOffsets, error) {
	page, err := s.store.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1})
	if api.CodeOf(err) == api.CodeNotFound {
		return &groupOffsets{version: api.NoStream}, nil
	}
	if err != nil {
		return nil, err
	}
	offsets := &groupOffsets{version: page.LastVersion, history: page.History}
	if len(page.Events) == 0 || page.Events[0].Type != commitEventType || json.Unmarshal(page.Events[0].Data, offsets) != nil {
		return nil, api.Errorf(api.CodeInvalidArgument, "the last event of stream %q is not a valid %s; use another group name", stream, commitEventType)
	}
	return offsets, nil
}

func (s commitStore) writeOffsets(ctx context.Context, stream string, offsets *groupOffsets) error {
	data, err := json.Marshal(offsets)
	if err != nil {
		return err
	}
	id, err := uuid.NewV7()
	if err != nil {
		return err
	}
	_, err = s.store.Append(ctx, api.StreamAppend{
		Stream: stream, ExpectedVersion: offsets.version, ExpectedHistory: offsets.history,
		Events: []api.NewEvent{{ID: id.String(), Type: commitEventType, Data: data}},
	})
	return err
}
