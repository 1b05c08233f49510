package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const (
	// tailNameFormat has the position before the first event, the last position, and whether the object has a state.
	tailNameFormat = "%020d-%020d-%t"
	// maxTailObjectBytes bounds the blocks of one object.
	maxTailObjectBytes = 4 << 20
)

// tailObject has blocks of the own log. The last object of each upload also has a state, and ends an append.
type tailObject struct {
	key         string
	after, last api.Position
	hasState    bool
}

func parseTailKey(key string) (object tailObject, isValid bool) {
	_, err := fmt.Sscanf(path.Base(key), tailNameFormat, &object.after, &object.last, &object.hasState)
	object.key = key
	return object, err == nil
}

// TailWriter uploads the events of the own log that follow the last Point, which a backlog of the mirrors can delay for long.
// The objects have only committed events, and their keys determine their content, so they need no manifest and no fence.
// It is for one caller at a time, and can run concurrently with a Writer.
type TailWriter struct {
	Reader  *Reader
	Realm   string
	History api.HistoryID
	// end is the last position that was uploaded under id.
	end api.Position
	id  string
}

// Upload stores the events of log from position after up to end, which state describes. The Point of record has those up to after.
func (w *TailWriter) Upload(ctx context.Context, record Record, log *eventlog.Log, after, end api.Position, state []byte) error {
	if w.id == record.ID {
		after = max(after, w.end)
	}
	if after >= end {
		return nil
	}
	if err := w.Reader.CheckRecord(ctx, w.Realm, record); err != nil {
		return err
	}
	boundary, err := log.FindBlockBoundary(after)
	for after = boundary.Position; err == nil && after < end; {
		after, err = w.uploadObject(ctx, log, eventlog.Range{First: after + 1, Last: end}, state)
	}
	if err == nil {
		w.end, w.id = end, record.ID
	}
	return err
}

// uploadObject stores the leading blocks of positions, and returns their last position.
func (w *TailWriter) uploadObject(ctx context.Context, log *eventlog.Log, positions eventlog.Range, state []byte) (_ api.Position, err error) {
	var blocks []byte
	last := positions.First - 1
	for last < positions.Last && len(blocks) < maxTailObjectBytes {
		if blocks, last, err = log.Export(blocks, eventlog.Range{First: last + 1, Last: positions.Last}, eventlog.MaxFetchBytes); err != nil {
			return 0, err
		}
	}
	if last < positions.Last {
		state = nil
	}
	key := formatDirectory(w.Realm, w.History) + tailDirectory + fmt.Sprintf(tailNameFormat, positions.First-1, last, last == positions.Last)
	content := bincodec.EncodeEnvelope(formatVersion, bincodec.AppendBytes(bincodec.AppendBytes(nil, state), blocks))
	return last, w.Reader.store.replace(ctx, key, content)
}

// Tail has the events of the own log that follow the Point of one history, or all that were uploaded if it has none.
type Tail struct {
	History api.HistoryID
	// After is the block boundary before the first event, and State the argument of TailWriter.Upload for the last.
	After   event.Mark
	State   []byte
	reader  *Reader
	objects []tailObject
}

// ListTails returns the Tail of each history of realm that has one.
func (r *Reader) ListTails(realm string) (tails []Tail, _ error) {
	directories, err := r.listHistoryDirectories(r.lifetime, realm)
	for index := 0; err == nil && index < len(directories); index++ {
		var tail Tail
		if tail, err = r.loadTail(realm, directories[index]); len(tail.objects) > 0 {
			tails = append(tails, tail)
		}
	}
	return tails, err
}

func (r *Reader) loadTail(realm, directory string) (Tail, error) {
	latest, err := r.loadManifest(r.lifetime, directory, 0)
	if err != nil && !isLost(err) {
		return Tail{}, err
	}
	tail := Tail{reader: r}
	if tail.History.UnmarshalText([]byte(path.Base(directory))) != nil {
		return Tail{}, nil //nolint:nilerr // The directory is not that of a history.
	}
	if tail.objects, err = r.chainTailObjects(directory, FindLog(latest.point.Logs, realm).End().Position); len(tail.objects) == 0 {
		return Tail{}, err
	}
	_, blocks, err := r.readTailObject(tail.objects[0])
	var header eventlog.Header
	if err == nil {
		header, err = eventlog.ParseHeader(blocks)
	}
	if err == nil {
		tail.After = header.Previous
		tail.State, _, err = r.readTailObject(tail.objects[len(tail.objects)-1])
	}
	if err != nil {
		return Tail{}, err
	}
	return tail, nil
}

// chainTailObjects returns the objects that lead without a hole from position start to the highest one with a state.
// If start is 0, the chain begins with the first object.
func (r *Reader) chainTailObjects(directory string, start api.Position) (longest []tailObject, _ error) {
	var chain []tailObject
	reached, longestEnd := start, start
	err := r.store.visitKeys(r.lifetime, directory+tailDirectory, "", func(key string) error {
		object, isValid := parseTailKey(key)
		if !isValid || object.after > reached && reached > 0 {
			return nil
		}
		if object.last > reached {
			chain = append(chain, object)
			reached = object.last
		}
		if object.hasState && object.last > longestEnd {
			longestEnd = object.last
			longest = chain
			if count := len(chain); chain[count-1] != object {
				longest = append(chain[:count:count], object)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return longest, nil
}

func (r *Reader) readTailObject(object tailObject) (state, blocks []byte, _ error) {
	content, err := r.store.read(r.lifetime, object.key, maxTailObjectBytes)
	if err == nil {
		blocks, err = decodeEnvelope(content, func(reader *bincodec.Reader) []byte {
			state = reader.Bytes()
			return reader.Bytes()
		})
	}
	return state, blocks, describeObjectError(object.key, err)
}

// VisitBlocks passes the blocks of the tail to visit. Only the last one can be a fragment, and that starts at a block boundary.
func (t Tail) VisitBlocks(visit func(raw []byte, header eventlog.Header) error) error {
	visited, end := t.After.Position, t.objects[len(t.objects)-1].last
	for _, object := range t.objects {
		_, blocks, err := t.reader.readTailObject(object)
		for err == nil && len(blocks) > 0 {
			var header eventlog.Header
			if header, err = eventlog.ParseHeader(blocks); err != nil {
				break
			}
			if last := header.End.Position; visited < last && last <= end && (header.IsSealed || last == end) {
				visited = last
				err = visit(blocks[:header.Length], header)
			}
			blocks = blocks[header.Length:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyTail reads the Tail of history, if it has one, and recomputes its chain hashes. It calls pace with the size of each block.
func (r *Reader) VerifyTail(ctx context.Context, realm string, history api.HistoryID, pace func(context.Context, int) error) error {
	reader := r.WithEmptyCache(ctx)
	err := reader.verifyTailOnce(realm, history, pace)
	if errors.Is(err, fs.ErrNotExist) {
		// A running realm deletes the objects that a later Point has replaced, and those are then no longer listed.
		err = reader.verifyTailOnce(realm, history, pace)
	}
	return err
}

func (r *Reader) verifyTailOnce(realm string, history api.HistoryID, pace func(context.Context, int) error) error {
	tail, err := r.loadTail(realm, formatDirectory(realm, history))
	if len(tail.objects) == 0 {
		return err
	}
	previous := tail.After
	return tail.VisitBlocks(func(raw []byte, header eventlog.Header) error {
		log, err := openMemoryLog(previous)
		if err == nil {
			err = log.AppendBlock(raw, true)
		}
		if err != nil {
			return fmt.Errorf("the tail of history %s after position %d: %w", history, previous.Position, err)
		}
		previous = header.End
		return pace(r.lifetime, len(raw))
	})
}

// VerifyTails is VerifyTail for each history of each realm, also one without a Point.
func (r *Reader) VerifyTails(ctx context.Context, pace func(context.Context, int) error) error {
	directories, err := r.listHistoryDirectories(ctx, "")
	for _, directory := range slices.Compact(directories) {
		var history api.HistoryID
		if history.UnmarshalText([]byte(path.Base(directory))) == nil {
			err = errors.Join(err, r.VerifyTail(ctx, path.Dir(path.Clean(directory)), history, pace))
		}
	}
	return err
}
