package mqttapi

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// maxReconnectAge covers the time from the failure of a node to the scan for its wills: a restart within orphanedWillDelay, and that delay.
const maxReconnectAge = 3 * orphanedWillDelay

// sessionWill is a record of a session that has a will.
type sessionWill struct {
	// stored has no Data.
	stored      api.Event
	record      sessionRecord
	isDiscarded bool
}

// computeDigest is equal for wills of one user that would append the same event.
func (s *sessionWill) computeDigest() [sha256.Size]byte {
	will := *s.record.Will
	will.Node, will.BootID = "", ""
	return sha256.Sum256(encodeJSON([]any{s.record.User, will}))
}

// decodeWill returns nil for a record without a will.
func decodeWill(stored *api.Event) *sessionWill {
	decoded := &sessionWill{stored: api.Event{NewEvent: api.NewEvent{Type: stored.Type}, Stream: stored.Stream, Version: stored.Version, Time: stored.Time}}
	if json.Unmarshal(stored.Data, &decoded.record) != nil || decoded.record.Will == nil {
		return nil
	}
	return decoded
}

// canReturnWithAnotherID is true for a clean session, whose device may have an empty or random client ID.
func (s *sessionWill) canReturnWithAnotherID() bool { return s.stored.Type == sessionEndedType }

// scanSessions stores the orphaned wills of all sessions. A device with an empty or random client ID returns with another
// session. So each recent first connection of a client ID discards one equal will of an earlier clean session.
func (w *willCollector) scanSessions(ctx context.Context, realmTime time.Time, isOrphaned func(*sessionWill) bool) error {
	isRecent := func(stored *api.Event) bool { return realmTime.Sub(stored.Time) < maxReconnectAge }
	var orphans []*sessionWill
	var recentStreams []string
	err := w.visitLastRecords(ctx, func(records []api.Event) {
		for index := range records {
			if last := decodeWill(&records[index]); last != nil && isOrphaned(last) {
				orphans = append(orphans, last)
			}
			if records[index].Type == sessionEndedType && isRecent(&records[index]) {
				recentStreams = append(recentStreams, strings.Clone(records[index].Stream))
			}
		}
	})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(orphans, (*sessionWill).canReturnWithAnotherID) {
		recentStreams = nil
	}
	var reconnects []*sessionWill
	for _, stream := range recentStreams {
		// The last record has no will once the connection has ended.
		first, err := w.readRecordWill(ctx, api.ReadStreamRequest{Stream: stream, Limit: 1, Stale: true})
		if err != nil {
			return err
		}
		if first != nil && isRecent(&first.stored) {
			reconnects = append(reconnects, first)
		}
	}
	discardWillsOfReturnedDevices(orphans, reconnects)
	return w.storeWills(ctx, orphans)
}

// discardWillsOfReturnedDevices matches each orphan with the earliest of the later reconnects that has its will.
// Two orphans of one run of a node count as two devices, because that node would have noticed the end of the first.
func discardWillsOfReturnedDevices(orphans, reconnects []*sessionWill) {
	orphanedBootIDs := map[string]string{}
	for _, orphan := range orphans {
		orphanedBootIDs[orphan.stored.Stream] = orphan.record.Will.BootID
	}
	slices.SortFunc(reconnects, func(a, b *sessionWill) int { return a.stored.Time.Compare(b.stored.Time) })
	reconnectsByDigest := map[[sha256.Size]byte][]*sessionWill{}
	for _, reconnect := range reconnects {
		digest := reconnect.computeDigest()
		reconnectsByDigest[digest] = append(reconnectsByDigest[digest], reconnect)
	}
	for _, orphan := range orphans {
		digest := orphan.computeDigest()
		index := slices.IndexFunc(reconnectsByDigest[digest], func(reconnect *sessionWill) bool {
			bootID, isOrphaned := orphanedBootIDs[reconnect.stored.Stream]
			return orphan.stored.Time.Before(reconnect.stored.Time) && (!isOrphaned || bootID != orphan.record.Will.BootID)
		})
		if index >= 0 && orphan.canReturnWithAnotherID() {
			orphan.isDiscarded = true
			reconnectsByDigest[digest] = slices.Delete(reconnectsByDigest[digest], index, index+1)
		}
	}
}

// visitLastRecords calls visit with the last records of all sessions, in parts.
func (w *willCollector) visitLastRecords(ctx context.Context, visit func([]api.Event)) error {
	remaining := api.ListStreamsRequest{Prefix: w.Realm + "/" + sessionNamePrefix}
	for page, err := range api.ReadLatestPages(ctx, w.Backend, api.ReadLatestRequest{StreamPrefix: remaining.Prefix}) {
		if event.IsDeleted(err) || event.IsLost(err) {
			return w.visitEachLastRecord(ctx, remaining, visit)
		}
		if err != nil || len(page.Events) == 0 {
			return err
		}
		visit(page.Events)
		remaining.After = page.Events[len(page.Events)-1].Stream
	}
	return nil
}

// visitEachLastRecord reads the streams of request separately, because one deleted record fails a whole page.
func (w *willCollector) visitEachLastRecord(ctx context.Context, request api.ListStreamsRequest, visit func([]api.Event)) error {
	for {
		list, err := w.Backend.ListStreams(ctx, request)
		if err != nil {
			return err
		}
		for _, listed := range list.Streams {
			records, err := w.readRecords(ctx, newLastRecordRequest(listed.Stream))
			if err != nil {
				return err
			}
			visit(records)
			request.After = listed.Stream
		}
		if list.End {
			return nil
		}
	}
}

func newLastRecordRequest(stream string) api.ReadStreamRequest {
	return api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1}
}

// readRecordWill returns the will of the first record that readRecords returns, or nil.
func (w *willCollector) readRecordWill(ctx context.Context, request api.ReadStreamRequest) (*sessionWill, error) {
	records, err := w.readRecords(ctx, request)
	if len(records) == 0 {
		return nil, err
	}
	return decodeWill(&records[0]), err
}

// readRecords returns no event if the stream has none, or if they are deleted. Only format version 3 deletes a last one, and that records no will.
func (w *willCollector) readRecords(ctx context.Context, request api.ReadStreamRequest) ([]api.Event, error) {
	page, err := w.Backend.ReadStream(ctx, request)
	if api.CodeOf(err) == api.CodeNotFound || event.IsDeleted(err) || event.IsLost(err) {
		return nil, nil
	}
	return page.Events, err
}
