package priority

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/priority/prioritypb"
	"github.com/kolvana/realmlog/internal/protoconv"
)

const (
	// MaxMessageBytes exceeds a batch that ends with the largest append, also before compression.
	MaxMessageBytes = 32 << 20
	// batchOverheadBytes and entryOverheadBytes estimate the memory of a Batch, and of each stream and type in it.
	batchOverheadBytes = 640
	entryOverheadBytes = 64
)

// The options of both constructors are valid.
var (
	loadCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(maxBatchPayloadBytes), zstd.WithLowerEncoderMem(true))
		return compressor
	})
	loadDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxMessageBytes))
		return decompressor
	})
)

// BatchID is the SHA-256 hash of an encoded batch.
type BatchID [sha256.Size]byte

// ParseBatchID returns the zero BatchID for empty data.
func ParseBatchID(data []byte) (id BatchID) {
	copy(id[:], data)
	return id
}

// Batch has all events of the chain Key with a position above After, up to Last. Its content is immutable.
type Batch struct {
	ID, Previous BatchID
	Key          string
	Generation   uint64
	After, Last  api.Position
	// Base is a mark of the origin's log from After on that precedes the first event.
	Base event.Mark
	// Encoded is the input of DecodeBatch. The events stay compressed in memory.
	Encoded []byte

	streams             map[string]Span
	types               map[string]bool
	firstTime, lastTime time.Time
	memoryBytes         int
	// lastInvalidation is the position of the last event that satisfies isInvalidation, or 0.
	lastInvalidation api.Position
	// verifiedEnd is the position up to which Chain.Verify has compared the batch with the mirror, or 0.
	verifiedEnd atomic.Uint64
}

// Span describes consecutive events of one stream.
type Span struct {
	First, Last api.Version
	IsSealed    bool
}

func compressEvents(events []api.Event) []byte {
	var encoded []byte
	for _, chunk := range protoconv.EncodeEventPage(api.EventPage{Events: events}) {
		encoded = append(encoded, *chunk...)
		bufferpool.Put(chunk)
	}
	return loadCompressor().EncodeAll(encoded, nil)
}

func decodeMessage(encoded []byte) (*prioritypb.Batch, []api.Event, error) {
	var message prioritypb.Batch
	var page pb.EventPage
	var decompressed []byte
	err := proto.Unmarshal(encoded, &message)
	if err == nil {
		decompressed, err = loadDecompressor().DecodeAll(message.Events, nil)
	}
	if err == nil {
		err = page.UnmarshalVTUnsafe(decompressed)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: priority batch of %d bytes: %w", bincodec.ErrMalformed, len(encoded), err)
	}
	return &message, protoconv.FromEventPage(&page).Events, nil
}

// DecodeBatch validates encoded, and keeps it.
func DecodeBatch(encoded []byte) (*Batch, error) {
	message, events, err := decodeMessage(encoded)
	if err != nil {
		return nil, err
	}
	if len(events) == 0 {
		return nil, fmt.Errorf("%w: a priority batch of realm %.80q has no events", bincodec.ErrMalformed, message.Key)
	}
	batch := &Batch{
		ID: sha256.Sum256(encoded), Previous: ParseBatchID(message.Previous), Key: message.Key, Generation: message.Generation,
		After: api.Position(message.After), Last: api.Position(message.After), Base: decodeMark(message.Base), Encoded: encoded,
		streams: map[string]Span{}, types: map[string]bool{}, firstTime: events[0].Time, lastTime: events[len(events)-1].Time,
		memoryBytes: batchOverheadBytes + len(encoded),
	}
	for index := range events {
		if err := batch.indexEvent(&events[index]); err != nil {
			return nil, err
		}
	}
	return batch, nil
}

func (b *Batch) indexEvent(added *api.Event) error {
	span, isKnown := b.streams[added.Stream]
	if !isKnown {
		span = Span{First: added.Version, Last: added.Version - 1}
		b.memoryBytes += entryOverheadBytes + len(added.Stream)
	}
	realm, _ := api.SplitStream(added.Stream)
	if realm != ExtractOrigin(b.Key) || added.Position <= b.Last || added.Version < 0 || added.Version != span.Last+1 || span.IsSealed {
		return fmt.Errorf("%w: version %d of stream %.255q at position %d does not continue a priority batch of realm %.80q at position %d",
			bincodec.ErrMalformed, added.Version, added.Stream, added.Position, b.Key, b.Last)
	}
	b.Last = added.Position
	if isInvalidation(added) {
		b.lastInvalidation = added.Position
	}
	// The keys must not retain the decompressed events.
	b.streams[strings.Clone(added.Stream)] = Span{First: span.First, Last: added.Version, IsSealed: added.Seal}
	if !b.types[added.Type] {
		b.types[strings.Clone(added.Type)] = true
		b.memoryBytes += entryOverheadBytes + len(added.Type)
	}
	return nil
}

// readEvents returns the events in new memory, each with the given history.
func (b *Batch) readEvents(history api.HistoryID) []api.Event {
	_, events, _ := decodeMessage(b.Encoded) // DecodeBatch has validated it.
	for index := range events {
		events[index].History = history
		events[index].Cursor = 0
	}
	return events
}
