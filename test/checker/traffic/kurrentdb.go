package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/test/checker"
)

// kurrentStore calls one node through the official KurrentDB client. Each call
// has a client of its own, because one that fails to connect stays closed.
type kurrentStore struct{ realm, connectionString string }

func newKurrentEndpoint(realm, address string, user login.Settings) endpoint {
	connectionString := fmt.Sprintf("kurrentdb://%s:%s@%s?maxDiscoverAttempts=1&tlsCaFile=%s", user.User, user.Password, address, user.CA)
	return endpoint{
		name: "kurrentdb", store: kurrentStore{realm, connectionString}, traits: checker.Operation{IsKurrentDB: true, HasTextError: true},
		limitAppend: func(part api.StreamAppend) api.StreamAppend {
			part.Events[len(part.Events)-1].Seal = false
			return part
		},
	}
}

func (kurrentStore) Close() error { return nil }

var kurrentCodes = map[kurrentdb.ErrorCode]api.Code{
	kurrentdb.ErrorCodeWrongExpectedVersion: api.CodeWrongExpectedVersion,
	kurrentdb.ErrorCodeResourceNotFound:     api.CodeNotFound,
	kurrentdb.ErrorCodeAccessDenied:         api.CodePermissionDenied,
	kurrentdb.ErrorCodeUnauthenticated:      api.CodeUnauthenticated,
}

// withClient reports a call without an answer as an error with transportCode.
func (k kurrentStore) withClient(transportCode api.Code, call func(*kurrentdb.Client) error) error {
	config, err := kurrentdb.ParseConnectionString(k.connectionString)
	if err != nil {
		return err
	}
	config.Logger = kurrentdb.NoopLogging()
	client, err := kurrentdb.NewClient(config)
	if err != nil {
		return err
	}
	defer client.Close()
	if err = call(client); err == nil {
		return nil
	}
	if failure, isClassified := errors.AsType[*kurrentdb.Error](err); isClassified && kurrentCodes[failure.Code()] != "" {
		return api.AsError(err, kurrentCodes[failure.Code()])
	}
	return parseErrorText(err.Error(), transportCode)
}

var kurrentStates = map[api.Version]kurrentdb.StreamState{
	api.NoStream: kurrentdb.NoStream{}, api.AnyVersion: kurrentdb.Any{}, api.StreamExists: kurrentdb.StreamExists{},
}

func (k kurrentStore) Append(ctx context.Context, appends ...api.StreamAppend) (results []api.AppendResult, _ error) {
	part := appends[0]
	state, isSpecial := kurrentStates[part.ExpectedVersion]
	if !isSpecial {
		state = kurrentdb.Revision(uint64(part.ExpectedVersion))
	}
	var events []kurrentdb.EventData
	for _, event := range part.Events {
		events = append(events, kurrentdb.EventData{
			EventID: uuid.MustParse(event.ID), EventType: event.Type, ContentType: kurrentdb.ContentTypeJson, Data: event.Data, Metadata: event.Metadata,
		})
	}
	err := k.withClient(api.CodeOutcomeUnknown, func(client *kurrentdb.Client) error {
		result, err := client.AppendToStream(ctx, "@"+part.Stream, kurrentdb.AppendToStreamOptions{StreamState: state}, events...)
		if err == nil {
			last := api.Version(result.NextExpectedVersion)
			results = []api.AppendResult{{Stream: part.Stream, FirstVersion: last + 1 - api.Version(len(events)), LastVersion: last}}
		}
		return err
	})
	return results, err
}

func (k kurrentStore) convertEvent(record *kurrentdb.RecordedEvent) api.Event {
	stream, isRemote := strings.CutPrefix(record.StreamID, "@")
	if !isRemote {
		stream = k.realm + "/" + stream
	}
	// A position is the cursor plus a multiple of 2^32.
	return api.Event{
		NewEvent: api.NewEvent{ID: record.EventID.String(), Type: record.EventType, Data: record.Data, Metadata: record.UserMetadata},
		Stream:   stream, Version: api.Version(record.EventNumber), Cursor: api.Cursor(uint32(record.Position.Commit)), Time: record.CreatedDate,
	}
}

func (k kurrentStore) readAllOf(open func(*kurrentdb.Client) (*kurrentdb.ReadStream, error)) (events []api.Event, _ error) {
	err := k.withClient(api.CodeUnavailable, func(client *kurrentdb.Client) error {
		stream, err := open(client)
		if err != nil {
			return err
		}
		defer stream.Close()
		for {
			resolved, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			events = append(events, k.convertEvent(resolved.Event))
		}
	})
	return events, err
}

// ReadStream always reads backward from the end.
func (k kurrentStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	events, err := k.readAllOf(func(client *kurrentdb.Client) (*kurrentdb.ReadStream, error) {
		return client.ReadStream(ctx, "@"+request.Stream, kurrentdb.ReadStreamOptions{Direction: kurrentdb.Backwards, From: kurrentdb.End{}}, uint64(request.Limit))
	})
	for index := range events {
		events[index].Cursor = 0
	}
	return buildStreamPage(events), err
}

func convertCursor(cursor api.Cursor) kurrentdb.Position {
	return kurrentdb.Position{Commit: uint64(cursor), Prepare: uint64(cursor)}
}

// ReadEvents always reads the merged order without a filter.
func (k kurrentStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	options := kurrentdb.ReadAllOptions{Direction: kurrentdb.Backwards, From: convertCursor(request.After)}
	if !request.Backward {
		options.Direction, options.From = kurrentdb.Forwards, convertCursor(request.After+1)
	} else if request.After == 0 {
		options.From = kurrentdb.End{}
	}
	events, err := k.readAllOf(func(client *kurrentdb.Client) (*kurrentdb.ReadStream, error) {
		return client.ReadAll(ctx, options, uint64(request.Limit))
	})
	return buildEventPage(request, events), err
}

// SubscribeEvents always follows the merged order without a filter.
func (k kurrentStore) SubscribeEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		err := k.subscribeToAll(ctx, request.After, func(record *kurrentdb.RecordedEvent) bool { return yield(k.convertEvent(record), nil) })
		if err != nil {
			yield(api.Event{}, err)
		}
	}
}

// subscribeToAll returns nil only if receive returned false.
func (k kurrentStore) subscribeToAll(ctx context.Context, after api.Cursor, receive func(*kurrentdb.RecordedEvent) bool) error {
	return k.withClient(api.CodeUnavailable, func(client *kurrentdb.Client) error {
		subscription, err := client.SubscribeToAll(ctx, kurrentdb.SubscribeToAllOptions{From: convertCursor(after)})
		if err != nil {
			return err
		}
		defer subscription.Close()
		for {
			if message := subscription.Recv(); message.SubscriptionDropped != nil {
				return message.SubscriptionDropped.Error
			} else if message.EventAppeared != nil && !receive(message.EventAppeared.Event) {
				return nil
			}
		}
	})
}

func (kurrentStore) ListStreams(context.Context, api.ListStreamsRequest) (api.StreamList, error) {
	return api.StreamList{}, errors.ErrUnsupported
}
