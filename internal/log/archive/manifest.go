package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

const (
	manifestsDirectory = "manifests/"
	segmentsDirectory  = "segments/"
	temporaryDirectory = "temporary/"
)

// Log lists the objects of one log.
type Log struct {
	Name    string
	Catalog Catalog
	// pieces continue Catalog. Each starts at a block boundary, and so may repeat the end of the previous one.
	pieces []Entry
}

// End returns the mark of the last event.
func (l Log) End() event.Mark {
	if len(l.pieces) == 0 {
		return l.Catalog.End
	}
	return l.pieces[len(l.pieces)-1].End
}

// Point is a state to which the realm can be restored.
type Point struct {
	// State is the result of Snapshot.EncodeState.
	State []byte
	Logs  []Log
}

// FindLog returns the log with name, which is empty if there is none.
func FindLog(logs []Log, name string) Log {
	if index := slices.IndexFunc(logs, func(log Log) bool { return log.Name == name }); index >= 0 {
		return logs[index]
	}
	return Log{Name: name}
}

// epoch is the time in which one Writer commits.
type epoch struct {
	firstSequence uint64
	// writerID is random, so no two epochs share a key, even if manifests were lost.
	writerID string
}

type manifest struct {
	sequence uint64
	// epochs has the recent ones, oldest first.
	epochs []epoch
	// logs is ahead of point while a backlog is uploaded.
	logs  []Log
	point Point
}

func (m manifest) hasSameWriter(other manifest) bool {
	return slices.Equal(keepLast(m.epochs, 1), keepLast(other.epochs, 1))
}

func formatDirectory(realm string, history api.HistoryID) string {
	return fmt.Sprintf("%s/%s/", realm, history)
}

func formatSequence(sequence uint64) string { return fmt.Sprintf("%012d", sequence) }

// formatSegmentPrefix spreads the segments over subdirectories, for a store that is a filesystem.
func (e epoch) formatSegmentPrefix(sequence uint64) string {
	return fmt.Sprintf("%s%09d/%03d", e.formatPrefix(), sequence/1000, sequence%1000)
}

func (e epoch) formatPrefix() string {
	return fmt.Sprintf("%s%d-%s/", segmentsDirectory, e.firstSequence, e.writerID)
}

func appendEpoch(buffer []byte, e epoch) []byte {
	return bincodec.AppendBytes(binary.AppendUvarint(buffer, e.firstSequence), e.writerID)
}

func readEpoch(reader *bincodec.Reader) epoch {
	return epoch{firstSequence: reader.Uvarint(), writerID: reader.Text()}
}

func appendLog(buffer []byte, log Log) []byte {
	return bincodec.AppendList(log.Catalog.Append(bincodec.AppendBytes(buffer, log.Name)), log.pieces, appendEntry)
}

func readLog(reader *bincodec.Reader) Log {
	return Log{Name: reader.Text(), Catalog: ReadCatalog(reader), pieces: bincodec.ReadList(reader, readEntry)}
}

func (m manifest) encode() []byte {
	buffer := bincodec.AppendList(binary.AppendUvarint(nil, m.sequence), m.epochs, appendEpoch)
	buffer = bincodec.AppendList(bincodec.AppendList(buffer, m.logs, appendLog), m.point.Logs, appendLog)
	return bincodec.EncodeEnvelope(formatVersion, bincodec.AppendBytes(buffer, m.point.State))
}

func readManifest(reader *bincodec.Reader) (m manifest) {
	m.sequence, m.epochs = reader.Uvarint(), bincodec.ReadList(reader, readEpoch)
	m.logs, m.point.Logs, m.point.State = bincodec.ReadList(reader, readLog), bincodec.ReadList(reader, readLog), reader.Bytes()
	return m
}

// findLatestManifest returns the key of the last manifest in directory, or "".
func (r *Reader) findLatestManifest(ctx context.Context, directory string) (string, error) {
	keys, err := r.store.listKeys(ctx, directory+manifestsDirectory, "", unlimitedKeys)
	if len(keys) == 0 {
		return "", err
	}
	return keys[len(keys)-1], err
}

// loadManifest returns the zero manifest if directory has none.
func (r *Reader) loadManifest(ctx context.Context, directory string) (manifest, error) {
	key, err := r.findLatestManifest(ctx, directory)
	if err != nil || key == "" {
		return manifest{}, err
	}
	return r.readManifestObject(ctx, key)
}

func (r *Reader) readManifestObject(ctx context.Context, key string) (manifest, error) {
	data, err := r.store.read(ctx, key, 0)
	if err != nil {
		return manifest{}, err
	}
	loaded, err := decodeEnvelope(data, readManifest)
	if errors.Is(err, bincodec.ErrCorrupt) {
		err = fmt.Errorf("%w; if you delete it, its history continues from the previous manifest, if any, which may lack events", err)
	}
	if err != nil {
		return manifest{}, describeObjectError(key, err)
	}
	return loaded, nil
}

// LoadPoint returns the latest Point of a history, which has no logs before the first.
func (r *Reader) LoadPoint(ctx context.Context, realm string, history api.HistoryID) (Point, error) {
	latest, err := r.loadManifest(ctx, formatDirectory(realm, history))
	return latest.point, err
}

// DamagedManifestError means that the latest manifests of Histories are damaged. No earlier one replaces those, because it may lack archived events.
type DamagedManifestError struct {
	Histories []api.HistoryID
	causes    []error
}

func (e *DamagedManifestError) Error() string { return errors.Join(e.causes...).Error() }

// ListPoints returns the latest Point of each history of realm, or of all realms if that is empty.
// With a DamagedManifestError it returns those of all other histories.
func (r *Reader) ListPoints(realm string) (points []Point, damageErr error) {
	var damage DamagedManifestError
	for after := ""; ; {
		keys, err := r.store.listKeys(r.lifetime, strings.TrimPrefix(realm+"/", "/"), after, 1)
		if err != nil || len(keys) == 0 {
			return points, cmp.Or(err, damageErr)
		}
		after = keys[0]
		elements := strings.SplitAfter(after, "/")
		if len(elements) < 3 {
			continue
		}
		directory := elements[0] + elements[1]
		latest, err := r.loadManifest(r.lifetime, directory)
		var history api.HistoryID
		if errors.Is(err, bincodec.ErrCorrupt) && history.UnmarshalText([]byte(strings.TrimSuffix(elements[1], "/"))) == nil {
			damage.Histories, damage.causes, damageErr = append(damage.Histories, history), append(damage.causes, err), &damage
		} else if err != nil {
			return nil, err
		}
		if len(latest.point.Logs) > 0 {
			points = append(points, latest.point)
		}
		after = max(after, directory+"~")
	}
}
