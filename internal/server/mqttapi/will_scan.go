package mqttapi

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// maxReconnectAge covers the time from the failure of a node to the scan for its wills: a restart within orphanedWillDelay, and that delay.
const maxReconnectAge = 3 * orphanedWillDelay

// sessionWill is the last record of a session, which has a will.
type sessionWill struct {
	// stored has no Data.
	stored      api.Event
	record      sessionRecord
	isDiscarded bool
}

// computeDigest is equal for wills of one user that would append the same event.
func (s *sessionWill) computeDigest() [sha256.Size]byte {
	will := *s.record.Will
	will.Node = ""
	return sha256.Sum256(encodeJSON([]any{s.record.User, will}))
}

// decodeWills omits the records without a will.
func decodeWills(lastRecords []api.Event, isOrphaned func(stream string, will *recordedWill) bool) (orphans, connected []*sessionWill) {
	for _, stored := range lastRecords {
		decoded := &sessionWill{stored: api.Event{NewEvent: api.NewEvent{Type: stored.Type}, Stream: stored.Stream, Version: stored.Version, Time: stored.Time}}
		switch {
		case json.Unmarshal(stored.Data, &decoded.record) != nil || decoded.record.Will == nil:
		case isOrphaned(stored.Stream, decoded.record.Will):
			orphans = append(orphans, decoded)
		default:
			connected = append(connected, decoded)
		}
	}
	return orphans, connected
}

// scanSessions stores the orphaned wills of all sessions. A device with an empty or random client ID returns with another
// session. So each recent first connection of a client ID discards one equal will of an earlier clean session.
func (w *willCollector) scanSessions(ctx context.Context, realmTime time.Time, isOrphaned func(stream string, will *recordedWill) bool) error {
	var orphans []*sessionWill
	reconnectTimes := map[[sha256.Size]byte][]time.Time{}
	err := w.visitLastRecords(ctx, func(records []api.Event) {
		found, connected := decodeWills(records, isOrphaned)
		orphans = append(orphans, found...)
		for _, candidate := range connected {
			if candidate.stored.Version == api.NoStream+1 && realmTime.Sub(candidate.stored.Time) < maxReconnectAge {
				digest := candidate.computeDigest()
				reconnectTimes[digest] = append(reconnectTimes[digest], candidate.stored.Time)
			}
		}
	})
	if err != nil {
		return err
	}
	for _, orphan := range orphans {
		digest := orphan.computeDigest()
		times := reconnectTimes[digest]
		if index := slices.IndexFunc(times, orphan.stored.Time.Before); index >= 0 && orphan.stored.Type == sessionEndedType {
			orphan.isDiscarded = true
			reconnectTimes[digest] = slices.Delete(times, index, index+1)
		}
	}
	return w.storeWills(ctx, orphans)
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
			records, err := w.readLastRecord(ctx, listed.Stream)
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

// readLastRecord returns no event if stream has none, or if it is deleted. Only format version 3 deletes one, and that records no will.
func (w *willCollector) readLastRecord(ctx context.Context, stream string) ([]api.Event, error) {
	page, err := w.Backend.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1})
	if api.CodeOf(err) == api.CodeNotFound || event.IsDeleted(err) || event.IsLost(err) {
		return nil, nil
	}
	return page.Events, err
}
