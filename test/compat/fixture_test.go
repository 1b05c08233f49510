// Package compat_test runs the official KurrentDB Go client against real processes.
package compat_test

import (
	"context"
	"errors"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

// connection is an official client whose helpers fail the test on an error.
type connection struct {
	*kurrentdb.Client
	t   testing.TB
	ctx context.Context
}

// connectClient takes userInfo as "NAME:PASSWORD@" or empty.
func connectClient(t testing.TB, local *harness.Fleet, realm, userInfo string) connection {
	settings := "tls=false"
	if local.Certificates() != "" {
		settings = "tlsCaFile=" + local.Certificates().AdminLogin().CA
	}
	config, err := kurrentdb.ParseConnectionString("kurrentdb://" + userInfo + strings.Join(local.Realm(realm).Endpoints(), ",") + "?" + settings)
	require.NoError(t, err)
	config.Logger = kurrentdb.NoopLogging()
	client, err := kurrentdb.NewClient(config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(func() { cancel(); _ = client.Close() })
	return connection{client, t, ctx}
}

func startSingleNode(t *testing.T) (*harness.Fleet, connection) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	return local, connectClient(t, local, "hq", "")
}

// newEvents returns one event for each of the space-separated types.
func newEvents(types string) (events []kurrentdb.EventData) {
	for eventType := range strings.FieldsSeq(types) {
		events = append(events, kurrentdb.EventData{EventID: uuid.New(), EventType: eventType, ContentType: kurrentdb.ContentTypeJson, Data: []byte("{}")})
	}
	return events
}

func (c connection) tryAppend(stream string, expected kurrentdb.StreamState, events ...kurrentdb.EventData) error {
	return extractError(c.AppendToStream(c.ctx, stream, kurrentdb.AppendToStreamOptions{StreamState: expected}, events...))
}

func (c connection) appendEvents(stream string, events ...kurrentdb.EventData) kurrentdb.Position {
	c.t.Helper()
	result, err := c.AppendToStream(c.ctx, stream, kurrentdb.AppendToStreamOptions{}, events...)
	require.NoError(c.t, err)
	return kurrentdb.Position{Commit: result.CommitPosition, Prepare: result.PreparePosition}
}

func (c connection) readStream(stream string) ([]*kurrentdb.RecordedEvent, error) {
	return collectEvents(c.ReadStream(c.ctx, stream, kurrentdb.ReadStreamOptions{}, math.MaxUint64))
}

func collectEvents(stream *kurrentdb.ReadStream, err error) (events []*kurrentdb.RecordedEvent, _ error) {
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for {
		resolved, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return events, err
		}
		events = append(events, resolved.Event)
	}
}

// collectTypes returns the space-separated types of the events of a read.
func (c connection) collectTypes(stream *kurrentdb.ReadStream, err error) string {
	c.t.Helper()
	events, err := collectEvents(stream, err)
	require.NoError(c.t, err)
	types := make([]string, len(events))
	for index, event := range events {
		types[index] = event.EventType
	}
	return strings.Join(types, " ")
}

// requireMessages compares the next events by type. "|" stands for the caught-up message.
func requireMessages(t *testing.T, subscription *kurrentdb.Subscription, expected string) {
	t.Helper()
	var received []string
	for len(received) < len(strings.Fields(expected)) {
		message := subscription.Recv()
		require.Nil(t, message.SubscriptionDropped)
		if message.EventAppeared != nil {
			received = append(received, message.EventAppeared.Event.EventType)
		} else if message.CaughtUp != nil {
			received = append(received, "|")
		}
	}
	require.Equal(t, expected, strings.Join(received, " "))
}

func extractError[Result any](_ Result, err error) error { return err }

func requireCode(t *testing.T, expected kurrentdb.ErrorCode, errs ...error) {
	t.Helper()
	for index, err := range errs {
		var clientError *kurrentdb.Error
		require.ErrorAs(t, err, &clientError, "call %d", index)
		require.Equal(t, expected, clientError.Code(), "call %d: %v", index, err)
	}
}
