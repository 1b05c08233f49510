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
	leaderObservedType  = "LeaderObserved"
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
	// announcements has those of each event type in commit order.
	announcements map[string][]announcement
}

type announcement struct {
	committedAt time.Time
	text        string
}

func startBarrier(hq *realm, siteCount int) *barrier {
	b := &barrier{hq: hq, siteCount: siteCount, announcements: map[string][]announcement{}}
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
		b.announcements[event.Type] = append(b.announcements[event.Type], announcement{event.Time, string(event.Data)})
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
	last, err := b.waitForAnnouncements(eventType, b.siteCount)
	return last.committedAt, err
}

// waitForHQ waits until the role of headquarters has announced eventType.
func (b *barrier) waitForHQ(eventType string) error {
	_, err := b.waitForAnnouncements(eventType, 1)
	return err
}

// agreeOnText announces text for the role called roleName, and returns the first text that any role has announced for eventType.
func (b *barrier) agreeOnText(ctx context.Context, eventType, roleName, text string) (string, error) {
	if err := b.announce(ctx, eventType, roleName, text); err != nil {
		return "", err
	}
	first, err := b.waitForAnnouncements(eventType, 1)
	return first.text, err
}

// waitForAnnouncements returns the last of the first count announcements of eventType.
func (b *barrier) waitForAnnouncements(eventType string, count int) (last announcement, err error) {
	err = b.changed.WaitUntil(b.hq.ctx, func() bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if received := b.announcements[eventType]; len(received) >= count {
			last = received[count-1]
		}
		return !last.committedAt.IsZero()
	})
	return last, err
}

// announceAndWait announces eventType for a site and waits for all other sites to do the same.
func (b *barrier) announceAndWait(eventType, siteName string) error {
	if err := b.announce(b.hq.ctx, eventType, siteName, ""); err != nil {
		return err
	}
	_, err := b.waitForAllSites(eventType)
	return err
}
