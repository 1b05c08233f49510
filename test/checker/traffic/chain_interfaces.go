package traffic

import (
	"context"
	"net/http"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/checker"
)

// replayInterfaces are the documented ways to resume a replay.
var replayInterfaces = []struct {
	checker.Reader
	follow           followFunc
	needsMergedOrder bool
}{
	{Reader: checker.Reader{Interface: "grpc_token", IsExact: true}, follow: (*chainReader).followToken},
	{Reader: checker.Reader{Interface: "http_token", IsExact: true, IsFiltered: true}, follow: (*chainReader).followHTTPToken},
	{Reader: checker.Reader{Interface: "sse"}, follow: (*chainReader).followEventSource},
	{Reader: checker.Reader{Interface: "cli", IsFiltered: true}, follow: (*chainReader).followCommand, needsMergedOrder: true},
	{Reader: checker.Reader{Interface: "kurrentdb", IsFiltered: true}, follow: (*chainReader).followKurrentPosition, needsMergedOrder: true},
	{Reader: checker.Reader{Interface: "consumer", IsFiltered: true}, follow: (*chainReader).followConsumer},
}

func (r *chainReader) followToken(ctx context.Context, start resumePoint) error {
	request := r.buildRequest()
	request.Token = start.token
	for page, err := range api.ReplayPages(ctx, r.local.client, request) {
		if err != nil {
			return err
		}
		r.receive(resumePoint{token: page.Token}, page.Events...)
	}
	return nil
}

func (r *chainReader) followStream(ctx context.Context, start resumePoint) error {
	request := api.ReadStreamRequest{Stream: r.Chains[0], From: new(api.Version(start.number)), History: start.history, Stale: r.buildRequest().Stale}
	for event, err := range api.SubscribeStream(ctx, r.local.client, request) {
		if err != nil {
			return err
		}
		r.receive(resumePoint{number: uint64(event.Version + 1), history: event.History}, event)
	}
	return nil
}

// followPosition saves the position and history of each event. Its chain is always exported, because a late event has an earlier position.
func (r *chainReader) followPosition(ctx context.Context, start resumePoint) error {
	request := r.buildRequest()
	request.After, request.History = api.Cursor(start.number), start.history
	request.Filter.StreamPrefix = r.Chains[0]
	for event, err := range api.ReplayEvents(ctx, r.local.client, request) {
		if err != nil {
			return err
		}
		r.receive(resumePoint{number: uint64(event.Position), history: event.History}, event)
	}
	return nil
}

func (r *chainReader) followHTTPToken(ctx context.Context, start resumePoint) error {
	node, _, release := r.local.acquireNode(r.random)
	defer release()
	query := buildReplayQuery(r.buildRequest())
	query.Set("wait", "true")
	for token := start.token; ; {
		query.Set("token", string(token))
		answer, err := node.fetchAnswer(ctx, http.MethodGet, "/v1/events?"+query.Encode(), nil, api.CodeUnavailable)
		if err != nil {
			return err
		}
		token = answer.Token
		r.receive(resumePoint{token: token}, decodeEvents(answer.Events...)...)
	}
}

func (r *chainReader) followEventSource(ctx context.Context, start resumePoint) error {
	node, _, release := r.local.acquireNode(r.random)
	defer release()
	err := node.receiveServerSentEvents(ctx, r.buildRequest(), start.lastEventID, func(id string, event api.Event) bool {
		r.receive(resumePoint{lastEventID: id}, event)
		return true
	})
	return api.AsError(err, api.CodeUnavailable)
}

// followCommand saves only the cursor of each event.
func (r *chainReader) followCommand(ctx context.Context, start resumePoint) error {
	request := r.buildRequest()
	request.After, request.Limit = api.Cursor(start.number), 0
	_, address, release := r.local.acquireNode(r.random)
	defer release()
	command := newCommandEndpoint(r.session.chains.Executable, r.local.Name, address, r.session.admin)
	return receiveEvents(ctx, command.SubscribeEvents(ctx, request), func(event api.Event) { r.receive(resumePoint{number: uint64(event.Cursor)}, event) })
}

func (r *chainReader) followKurrentPosition(ctx context.Context, start resumePoint) error {
	_, address, release := r.local.acquireNode(r.random)
	defer release()
	node := kurrentStore{realm: r.Realm, connectionString: "kurrentdb://" + address + "?tls=false&maxDiscoverAttempts=1"}
	return node.subscribeToAll(ctx, api.Cursor(start.number), func(record *kurrentdb.RecordedEvent) bool {
		if record.EventType == checker.ChainEventType {
			r.receive(resumePoint{number: record.Position.Commit}, node.convertEvent(record))
		}
		return true
	})
}
