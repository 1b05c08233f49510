package mqttapi

import (
	"context"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	skippedEventType     = "MqttEventsSkipped"
	deletionPollInterval = 5 * time.Second
	// maxWatchedMirrors covers the mirrors of a site. Headquarters has more, but reads deleted events without an uplink.
	maxWatchedMirrors = 16
)

// skippedRange is the data of an event of the stream skippedName: positions of Realm whose events a subscription may have missed.
type skippedRange struct {
	User     string       `json:"user"`
	ClientID string       `json:"client_id"`
	Filter   string       `json:"filter"`
	Realm    string       `json:"realm"`
	First    api.Position `json:"first_position"`
	Last     api.Position `json:"last_position,omitempty"`
	Reason   string       `json:"reason"`
}

// recordSkip must succeed before delivered passes the events of skipped.
func (c *connection) recordSkip(ctx context.Context, delivered *subscription, skipped skippedRange) error {
	skipped.User, skipped.ClientID, skipped.Filter = c.session.user, c.session.clientID, delivered.filter
	c.server.logWarning("an MQTT subscription skips events", "client_id", skipped.ClientID, "filter", skipped.Filter,
		"first_position", skipped.First, "last_position", skipped.Last, "reason", skipped.Reason)
	part := api.StreamAppend{
		Stream: c.server.Realm + "/" + skippedName, ExpectedVersion: api.AnyVersion,
		Events: []api.NewEvent{{ID: api.NewID(), Type: skippedEventType, Data: encodeJSON(skipped)}},
	}
	err := retryDuringOutage(c.server.grantSessionStreams(ctx), func(ctx context.Context) error {
		_, err := c.server.Backend.Append(ctx, part)
		return err
	})
	if isContentRefusal(err) {
		// An operator has sealed the stream.
		return nil
	}
	return err
}

// findResumeCursor returns where the replay of request continues after it has failed with cause. The result skipped is nil
// if the replay must be repeated instead, because its next events may become readable, as they do when a cut ends.
func (c *connection) findResumeCursor(ctx context.Context, request *api.ReadEventsRequest, cause error) (_ api.Cursor, skipped *skippedRange) {
	details := api.AsError(cause, api.CodeInternal)
	// The zero point of an invalid token precedes every event.
	token, _ := history.DecodeAnyToken(request.Token)
	point := token.FindPoint(request.Realm)
	skipped = &skippedRange{Realm: request.Realm, First: point.Position + 1, Reason: details.Error()}
	switch {
	case details.Lost != nil && details.Lost.First <= 1 && point.Holder != 0:
		return c.findCursorInOtherCopy(ctx, point, skipped)
	case details.Lost != nil:
		return resumeBeforeLoss(details.Lost, skipped)
	case details.Gap != nil && details.Gap.ResumeAfter > request.After:
		skipped.First, skipped.Last = details.Gap.First, details.Gap.Last
		return details.Gap.ResumeAfter, skipped
	case !api.IsTransient(cause) && (event.IsLost(cause) || event.IsDeletedFromFilteredCopy(cause)):
		// After an error the next attempt fails again.
		status, _ := c.server.Backend.ReadStatus(ctx, api.StatusRequest{Realms: []string{request.Realm}, Health: api.HealthOmitted})
		for _, log := range status.Storage.Logs {
			if log.Name == request.Realm && api.Cursor(log.FirstLocalPosition) > request.After+1 {
				skipped.Last = log.FirstLocalPosition - 1
				return api.Cursor(skipped.Last), skipped
			}
		}
	}
	return 0, nil
}

// resumeBeforeLoss returns the cursor before lost, because the new history has its own events at those positions.
func resumeBeforeLoss(lost *api.LostRange, skipped *skippedRange) (api.Cursor, *skippedRange) {
	skipped.First, skipped.Last = lost.First, lost.Last
	return api.Cursor(max(lost.First, 1) - 1), skipped
}

// findCursorInOtherCopy is findResumeCursor for a point of a filtered copy that a restore has replaced. The positions are
// those of the origin in every copy, so the replay continues after point if the origin still has it. It misses only events
// that a change of the exports has added before point.
func (c *connection) findCursorInOtherCopy(ctx context.Context, point history.Point, skipped *skippedRange) (api.Cursor, *skippedRange) {
	// A replay that selects no event of the origin verifies only the history of its position.
	page, err := c.server.Backend.ReadEvents(ctx, api.ReadEventsRequest{
		Realm: point.Realm, After: api.Cursor(point.Position), History: point.History, Filter: api.Filter{Origins: []string{c.server.Realm}},
	})
	if err != nil {
		if lost := api.AsError(err, api.CodeInternal).Lost; lost != nil {
			return resumeBeforeLoss(lost, skipped)
		}
	}
	if err != nil || len(page.UnverifiedOrigins) > 0 {
		return 0, nil
	}
	skipped.First, skipped.Last = 1, point.Position
	skipped.Reason = "a restore has replaced the filtered copy; only events that were exported late can be missing"
	return api.Cursor(point.Position), skipped
}

// watchDeletions saves the position of idle subscriptions whenever retention has deleted events, until ctx is done.
// Otherwise their saved positions would fall into the deleted range, and after a crash they could resume only through the uplink.
func (s *server) watchDeletions(ctx context.Context) {
	ctx = s.grantSessionStreams(ctx)
	var previousSum api.Position
	for notify.Sleep(ctx, deletionPollInterval) == nil {
		connections := s.listConnections()
		if len(connections) == 0 {
			continue
		}
		status, err := s.Backend.ReadStatus(ctx, api.StatusRequest{Limit: maxWatchedMirrors, Health: api.HealthOmitted})
		var floorSum api.Position
		for _, log := range status.Storage.Logs {
			floorSum += max(log.FirstLocalPosition, 1) - 1
		}
		if err != nil || floorSum == previousSum {
			continue
		}
		previousSum = floorSum
		for _, saved := range connections {
			saved.subscriptions.requestSave()
		}
	}
}
