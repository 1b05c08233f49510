package archive

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

const (
	manifestsDirectory = "manifests/"
	segmentsDirectory  = "segments/"
	temporaryDirectory = "temporary/"
	tailDirectory      = "tail/"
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

// mapLogs returns logs by name, for a caller that would call FindLog for each.
func mapLogs(logs []Log) map[string]Log {
	byName := make(map[string]Log, len(logs))
	for _, log := range logs {
		byName[log.Name] = log
	}
	return byName
}

// epoch is the time in which one Writer commits.
type epoch struct {
	firstSequence uint64
	// writerID is random, so no two epochs share a key, even if manifests were lost.
	writerID string
}

// newEpoch returns the epoch that starts with the successor of latest.
func newEpoch(latest manifest) epoch {
	return epoch{firstSequence: latest.sequence + 1, writerID: rand.Text()[:12]}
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
	version := byte(formatVersion)
	if slices.ContainsFunc(m.logs, hasBundledPiece) || slices.ContainsFunc(m.point.Logs, hasBundledPiece) {
		version = bundleFormatVersion
	}
	return bincodec.EncodeEnvelope(version, bincodec.AppendBytes(buffer, m.point.State))
}

func readManifest(reader *bincodec.Reader) (m manifest) {
	m.sequence, m.epochs = reader.Uvarint(), bincodec.ReadList(reader, readEpoch)
	m.logs, m.point.Logs, m.point.State = bincodec.ReadList(reader, readLog), bincodec.ReadList(reader, readLog), reader.Bytes()
	return m
}

// listManifests returns the keys of up to maxCount manifests in directory, from firstSequence on.
// A replica of a bucket can keep every earlier one.
func (r *Reader) listManifests(ctx context.Context, directory string, firstSequence uint64, maxCount int) ([]string, error) {
	prefix := directory + manifestsDirectory
	return r.store.listPage(ctx, prefix, prefix+formatSequence(max(firstSequence, 1)-1), maxCount)
}

func parseManifestSequence(key string) (uint64, error) {
	sequence, err := strconv.ParseUint(path.Base(key), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("object %s is no manifest; delete it", key)
	}
	return sequence, nil
}

// findLatestManifest returns the key of the last manifest in directory from firstSequence on, or "".
// It doubles the start of its listings, and then bisects, until one of them has the last key.
func (r *Reader) findLatestManifest(ctx context.Context, directory string, firstSequence uint64) (string, error) {
	// Sequence low exists, and a listing has found none from high on.
	low, high := firstSequence, uint64(math.MaxUint64)
	for probe := low; ; {
		keys, err := r.listManifests(ctx, directory, probe, listingPageKeys)
		switch {
		case err != nil || len(keys) == 0 && probe == low:
			return "", err
		case len(keys) == 0:
			high = probe
		case len(keys) < listingPageKeys:
			return keys[len(keys)-1], nil
		default:
			if low, err = parseManifestSequence(keys[len(keys)-1]); err != nil {
				return "", err
			}
		}
		probe = low
		if high > low+listingPageKeys {
			probe += min(low, (high-low)/2)
		}
	}
}

// loadManifest returns the latest manifest in directory, or the zero manifest if there is none from firstSequence on.
func (r *Reader) loadManifest(ctx context.Context, directory string, firstSequence uint64) (manifest, error) {
	key, err := r.findLatestManifest(ctx, directory, firstSequence)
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
		err = fmt.Errorf("%w; if you delete it, a restore uses the previous manifest, if any, which may lack events", err)
	}
	if err != nil {
		return manifest{}, describeObjectError(key, err)
	}
	return loaded, nil
}

// LoadPoint returns the latest Point of a history, which has no logs before the first.
func (r *Reader) LoadPoint(ctx context.Context, realm string, history api.HistoryID) (Point, error) {
	latest, err := r.loadManifest(ctx, formatDirectory(realm, history), 0)
	return latest.point, err
}

// DamagedManifestError means that the latest manifests of Histories are damaged. No earlier one replaces those, because it may lack archived events.
type DamagedManifestError struct {
	Histories []api.HistoryID
	causes    []error
}

func (e *DamagedManifestError) Error() string { return errors.Join(e.causes...).Error() }

// listHistoryDirectories returns the directories of the histories of realm, or of all realms if that is empty.
func (r *Reader) listHistoryDirectories(ctx context.Context, realm string) (directories []string, _ error) {
	for after := ""; ; {
		keys, err := r.store.listPage(ctx, strings.TrimPrefix(realm+"/", "/"), after, 1)
		if err != nil || len(keys) == 0 {
			return directories, err
		}
		after = keys[0]
		if elements := strings.SplitAfter(after, "/"); len(elements) >= 3 {
			directories = append(directories, elements[0]+elements[1])
			after = max(after, elements[0]+elements[1]+"~")
		}
	}
}

// ListPoints returns the latest Point of each history of realm, or of all realms if that is empty.
// With a DamagedManifestError it returns those of all other histories.
func (r *Reader) ListPoints(realm string) (points []Point, _ error) {
	directories, err := r.listHistoryDirectories(r.lifetime, realm)
	if err != nil {
		return nil, err
	}
	var damage DamagedManifestError
	for _, directory := range slices.Compact(directories) {
		latest, err := r.loadManifest(r.lifetime, directory, 0)
		var history api.HistoryID
		if errors.Is(err, bincodec.ErrCorrupt) && history.UnmarshalText([]byte(path.Base(directory))) == nil {
			damage.Histories = append(damage.Histories, history)
			damage.causes = append(damage.causes, err)
		} else if err != nil {
			return nil, err
		}
		if len(latest.point.Logs) > 0 {
			points = append(points, latest.point)
		}
	}
	if len(damage.causes) > 0 {
		return points, &damage
	}
	return points, nil
}
