// Package eventlogtest generates events and checks logs in tests.
package eventlogtest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// Directory is where OpenLog stores its log.
const Directory = "log"

// GenerateSensorEvents returns count events from position 1: 50,000 streams with
// Zipf skew, and Poisson arrivals at 750 events per second.
func GenerateSensorEvents(seed uint64, count int) []api.Event {
	random := rand.New(rand.NewPCG(seed, 0))
	selector, versions := workload.NewSensorSelector(random, 50_000), map[int]api.Version{}
	now := time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)
	events := make([]api.Event, count)
	for index := range events {
		sensor := int(selector.Uint64())
		now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / 750)).Truncate(eventlog.TimePrecision)
		events[index] = api.Event{
			NewEvent: workload.NewSensorEvent(random, sensor, now), Stream: "site-01/" + workload.FormatSensorName(sensor),
			Version: versions[sensor], Position: api.Position(index + 1), Time: now, EndsAppend: true,
		}
		versions[sensor]++
	}
	return events
}

// GenerateBinaryEvents is GenerateSensorEvents with incompressible data of dataBytes each.
func GenerateBinaryEvents(seed uint64, count, dataBytes int) []api.Event {
	events, random := GenerateSensorEvents(seed, count), rand.NewChaCha8([32]byte{byte(seed)})
	for index := range events {
		events[index].Data, events[index].Binary = make([]byte, dataBytes), true
		_, _ = random.Read(events[index].Data)
	}
	return events
}

// OpenLog opens a log with small segments and no cache, and appends events in batches.
func OpenLog(t require.TestingT, fs vfs.FS, events ...api.Event) *eventlog.Log {
	return openFilledLog(t, fs, Directory, 40<<10, events)
}

// OpenDiskLog is OpenLog in a temporary directory, with segments of the default size.
func OpenDiskLog(t testing.TB, events ...api.Event) *eventlog.Log {
	return openFilledLog(t, &vfs.OS{}, t.TempDir(), 0, events)
}

func openFilledLog(t require.TestingT, fs vfs.FS, directory string, segmentBytes int64, events []api.Event) *eventlog.Log {
	log, err := eventlog.Open(fs, directory, eventlog.Options{SegmentBytes: segmentBytes, Cache: eventlog.NewCache(0)})
	require.NoError(t, err)
	for batch := range slices.Chunk(events, 100) {
		require.NoError(t, log.Append(batch))
	}
	return log
}

// RequireEvents asserts that log has exactly the expected events.
func RequireEvents(t require.TestingT, log *eventlog.Log, expected []api.Event) {
	require.EqualValues(t, len(expected), log.End())
	for position := api.Position(1); position <= log.End(); {
		require.NoError(t, log.VisitBlock(position, eventlog.AllColumns, func(block *eventlog.Block) {
			for index := range block.Len() {
				if actual := block.Event(index); !equalEvents(&expected[position-1], &actual) {
					require.Equal(t, expected[position-1], actual)
				}
				position++
			}
		}))
	}
}

// equalEvents avoids reflection, which dominates the tests' time under the race detector.
func equalEvents(a, b *api.Event) bool {
	return a.Position == b.Position && a.Stream == b.Stream && a.Version == b.Version && a.Time.Equal(b.Time) &&
		a.ID == b.ID && a.Type == b.Type && bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Metadata, b.Metadata) &&
		a.Binary == b.Binary && a.Seal == b.Seal && a.EndsAppend == b.EndsAppend
}

// ListFiles returns the sorted paths of the log's files whose names end with suffix.
func ListFiles(t require.TestingT, fs vfs.FS, suffix string) (paths []string) {
	names, err := fs.List(Directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, filepath.Join(Directory, name))
		}
	}
	return paths
}

// FlipBit inverts one bit of the byte at offset in the file at path. Like a faulty disk, it keeps the file's inode.
func FlipBit(t require.TestingT, fs vfs.FS, path string, offset int) {
	data, err := vfs.ReadFile(fs, path)
	require.NoError(t, err)
	file, err := fs.Open(path)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[offset] ^ 0x10}, int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// FindDamage scrubs all of log and returns its damaged ranges.
func FindDamage(t require.TestingT, log *eventlog.Log) []eventlog.Range {
	for position := api.Position(1); position != 0; {
		var err error
		position, err = log.Scrub(position, 32<<10)
		require.NoError(t, err)
	}
	return log.Damaged()
}
