package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	barrierStream       = fleet.HQ + "/bench/catchup"
	siteConnectedType   = "SiteConnected"
	siteReadyType       = "SiteReady"
	siteReplayableType  = "SiteReplayable"
	siteIndexedType     = "SiteIndexed"
	siteSteadyType      = "SiteSteady"
	liveReplayedType    = "LiveReplayed"
	siteMeasuredType    = "SiteMeasured"
	siteStreamsReadType = "SiteStreamsRead"
	roleFailedType      = "RoleFailed"
	announcementTimeout = 5 * time.Second
)

var errOtherRoleFailed = errors.New("another machine of the measurement failed")

// barrier synchronizes the roles of a catch-up measurement through barrierStream.
// It reaches headquarters directly, not through the uplink under measurement.
type barrier struct {
	hq            *realm
	siteCount     int
	changed       notify.Broadcaster
	stopFollowing func()

	mutex sync.Mutex
	// commitTimes has those of the announcements, by event type.
	commitTimes map[string][]time.Time
}

func startBarrier(hq *realm, siteCount int) *barrier {
	b := &barrier{hq: hq, siteCount: siteCount, commitTimes: map[string][]time.Time{}}
	b.stopFollowing = hq.startTask(b.followAnnouncements)
	hq.addCleanup(b.stopFollowing)
	return b
}

func (b *barrier) followAnnouncements(ctx context.Context) error {
	for event, err := range api.SubscribeStream(ctx, b.hq.client, api.ReadStreamRequest{Stream: barrierStream}) {
		if err != nil {
			return err
		}
		if event.Type == roleFailedType {
			return fmt.Errorf("%w: %.500q", errOtherRoleFailed, event.Data)
		}
		b.mutex.Lock()
		b.commitTimes[event.Type] = append(b.commitTimes[event.Type], event.Time)
		b.mutex.Unlock()
		b.changed.Broadcast()
	}
	return fmt.Errorf("stream %s is sealed", barrierStream)
}

// announce appends one event per type and realm, however often it is retried.
func (b *barrier) announce(ctx context.Context, eventType, realmName, text string) error {
	event := api.NewEvent{ID: eventType + "-" + realmName, Type: eventType, Data: []byte(text), Binary: true}
	return fleet.Poll(ctx, func() error {
		_, err := b.hq.client.Append(ctx, api.StreamAppend{Stream: barrierStream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{event}})
		return err
	})
}

// announceFailure is best effort: without it, the other machines end at their timeout.
func (b *barrier) announceFailure(realmName string, cause error) {
	if errors.Is(cause, errOtherRoleFailed) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), announcementTimeout)
	defer cancel()
	_ = b.announce(ctx, roleFailedType, realmName, fmt.Sprintf("%s: %.500s", realmName, cause))
}

// waitForAllSites returns the commit time of the last site's announcement of eventType.
func (b *barrier) waitForAllSites(eventType string) (time.Time, error) {
	return b.waitForAnnouncements(eventType, b.siteCount)
}

// waitForHQ waits until the role of headquarters has announced eventType.
func (b *barrier) waitForHQ(eventType string) error {
	_, err := b.waitForAnnouncements(eventType, 1)
	return err
}

func (b *barrier) waitForAnnouncements(eventType string, count int) (completedAt time.Time, err error) {
	err = b.changed.WaitUntil(b.hq.ctx, func() bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if times := b.commitTimes[eventType]; len(times) >= count {
			completedAt = times[count-1]
		}
		return !completedAt.IsZero()
	})
	return completedAt, err
}

// announceAndWait announces eventType for a site and waits for all other sites to do the same.
func (b *barrier) announceAndWait(eventType, siteName string) error {
	if err := b.announce(b.hq.ctx, eventType, siteName, ""); err != nil {
		return err
	}
	_, err := b.waitForAllSites(eventType)
	return err
}
