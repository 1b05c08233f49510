package e2e

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

// newPaddedEvent fills the WAL quickly, and takes about 1 KiB in a block.
func newPaddedEvent(random *rand.Rand, sensorIndex int, now time.Time) api.NewEvent {
	event := workload.NewSensorEvent(random, sensorIndex, now)
	event.Data, event.Binary = make([]byte, 16<<10), true
	_, _ = cryptorand.Read(event.Data[:1<<10])
	return event
}

// waitForSender returns the first peer that sends 1 MiB, from now on, over connections that receiver has opened.
func (f realmFixture) waitForSender(receiver string) (sender string) {
	f.t.Helper()
	initialBytes := map[string]uint64{}
	harness.WaitUntil(f.t, func(context.Context) error {
		for _, sender = range f.ListNodeNames(fleet.HQ) {
			link, err := f.Realm(fleet.HQ).FindPeerLink(fleet.NodePair{receiver, sender})
			if err != nil {
				continue
			}
			if initial, found := initialBytes[sender]; !found {
				initialBytes[sender] = link.Status().DownloadBytes
			} else if link.Status().DownloadBytes-initial >= 1<<20 {
				return nil
			}
		}
		return fmt.Errorf("node %s is fetching from no peer", receiver)
	})
	return sender
}

func TestInterruptedSnapshotsResumeAndConvergeAtTheFullWriteRate(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	receiver, writer := realm.ListFollowers(fleet.HQ)[0].Name, newRecordingWriter(t, realm.Fleet, fleet.HQ)
	realm.Kill(receiver)
	writer.newEvent = newPaddedEvent
	writer.appendEvents(compactionMebibytes * 64)
	ctx, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	var writing errgroup.Group
	writing.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			err = writer.appendBatch(50)
		}
		return err
	})
	require.NoError(t, realm.Realm(fleet.HQ).SetPeerLinks(receiver, linkproxy.Settings{DownloadMbitPerSecond: 8}))

	realm.Restart(receiver)
	realm.waitForSender(receiver)
	realm.Kill(receiver)
	const fetchMessage = "fetching a log from peers"
	fetchCount := len(realm.listLogRecords(receiver, fetchMessage))
	installCount := realm.countSnapshotInstalls(receiver)
	realm.Restart(receiver)
	sender := realm.waitForSender(receiver)
	require.Greater(t, realm.listLogRecords(receiver, fetchMessage)[fetchCount].End, api.Position(1), "the transfer started again")

	realm.Kill(sender)
	require.NotEqual(t, sender, realm.waitForSender(receiver))
	realm.Restart(sender)

	// The leader keeps fewer entries than these for a follower, so another snapshot must follow.
	require.NoError(t, realm.Realm(fleet.HQ).SetPeerLinks(receiver, linkproxy.Settings{DownloadMbitPerSecond: 0.1}))
	writer.appendEvents(3 * compactionMebibytes * 64)
	require.NoError(t, realm.Realm(fleet.HQ).SetPeerLinks(receiver, linkproxy.Settings{}))
	realm.WaitForReady(receiver, sender)
	require.GreaterOrEqual(t, realm.countSnapshotInstalls(receiver), installCount+2)
	stopWriting()
	require.NoError(t, writing.Wait())
	writer.requireMirrored(fleet.HQ)
}
