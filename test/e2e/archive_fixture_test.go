package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
	"github.com/kolvana/realmlog/test/s3test"
)

const (
	archiveEventBytes = 8 << 10
	// budgetEvents events of newIncompressibleEvent fill the smallest budget.
	budgetEvents = store.MinRetentionBytes / archiveEventBytes
)

func newIncompressibleEvent(random *rand.Rand, _ int, _ time.Time) api.NewEvent {
	var data []byte
	for len(data) < archiveEventBytes {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return api.NewEvent{ID: workload.NewEventID(random), Type: "Image", Data: data, Binary: true}
}

// archiveFleet has one site without a budget, and a headquarters with an archive and the smallest budget.
type archiveFleet struct {
	restoreFleet
	url    string
	writer *recordingWriter
}

func startArchiveFleet(t *testing.T, options harness.Options) archiveFleet {
	configure := options.ConfigureNode
	options.Sites, options.Nodes = 1, 1
	options.ConfigureNode = func(config *node.Config) {
		if config.Realm == "hq" {
			config.Retention.MaxBytes = store.MinRetentionBytes
		}
		if configure != nil {
			configure(config)
		}
	}
	local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, options)}, url: options.ArchiveURL}
	local.writer = newRecordingWriter(t, local.Fleet, placedSite)
	local.writer.newEvent = newIncompressibleEvent
	return local
}

func startDirectoryFleet(t *testing.T, hqNodeCount int, configure func(*node.Config)) (_ archiveFleet, directory string) {
	t.Parallel()
	directory = t.TempDir()
	return startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: hqNodeCount}, ArchiveURL: "file://" + directory, ConfigureNode: configure}), directory
}

func startBucketFleet(t *testing.T, server *s3test.Server, hqNodeCount int) archiveFleet {
	return startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: hqNodeCount}, ArchiveURL: "s3://" + s3test.Bucket + "/fleet", Environment: server.Environment})
}

func findStoredLog(status api.Status, name string) api.StoredLog {
	if index := slices.IndexFunc(status.Storage.Logs, func(log api.StoredLog) bool { return log.Name == name }); index >= 0 {
		return status.Storage.Logs[index]
	}
	return api.StoredLog{FirstLocalPosition: 1}
}

// waitUntilArchived returns once the site has learned that all its events are archived.
func (f archiveFleet) waitUntilArchived() {
	f.t.Helper()
	f.WaitForStatus(placedSite+"-1", func(status api.Status) bool {
		return findStoredLog(status, placedSite).ArchivedPosition == status.Position
	})
}

// measureDirectory ignores a file that is deleted meanwhile.
func measureDirectory(directory string) (byteCount int64, _ error) {
	paths, err := harness.ListFiles(directory)
	for _, path := range paths {
		if info, err := os.Stat(filepath.Join(directory, path)); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount, err
}

// waitUntilWithinBudget measures the files of each running node of headquarters itself.
func (f archiveFleet) waitUntilWithinBudget() {
	f.t.Helper()
	f.waitUntilArchived()
	harness.WaitUntil(f.t, func(context.Context) error {
		for _, member := range f.Realm("hq").Nodes {
			byteCount, err := measureDirectory(filepath.Join(member.DataDirectory, "store"))
			if member.IsActive() && (err != nil || byteCount == 0 || byteCount > store.MinRetentionBytes) {
				return fmt.Errorf("node %s stores %d bytes: %+v: %w", member.Name, byteCount, f.FetchStatus(member.Name).Storage, err)
			}
		}
		return nil
	})
}

// waitUntilReleasedFilesAreDeleted waits until headquarters has released events of the site, and no node has a file of
// only such events. The status reports a release before that, while a repair can still upload those files.
func (f archiveFleet) waitUntilReleasedFilesAreDeleted() {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		firstKept := findStoredLog(f.FetchStatus(f.WaitForLeader("hq").Name), placedSite).FirstLocalPosition
		for _, member := range f.Realm("hq").Nodes {
			// The name of a file is its first position.
			paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "store", "mirrors", placedSite+".0", "*.seg"))
			require.NoError(f.t, err)
			if firstKept == 1 || len(paths) > 1 && filepath.Base(paths[1]) <= fmt.Sprintf("%020d.seg", firstKept) {
				return fmt.Errorf("the first kept position is %d, and node %s has the files %v", firstKept, member.Name, paths)
			}
		}
		return nil
	})
}

func (f archiveFleet) requireAllReads() {
	f.t.Helper()
	f.writer.requireMirrored("hq")
	f.requireIndexedReads(f.ListNodeNames("hq")...)
}

func listSegmentPaths(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "hq", "*", "segments", "*", "*", "*"+placedSite+"*.events"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}
