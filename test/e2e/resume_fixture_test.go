package e2e

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// resumeFunc connects, and returns the ID of the first event of forkedStream after
// token and the token that follows that event. An empty token is the start.
type resumeFunc func(ctx context.Context, token string) (eventID, nextToken string, err error)

// tokenReader reads forkedStream as an application that saves only its interface's token.
type tokenReader struct {
	restoreFleet
	// realm answers the reads. An empty origin selects its merged order.
	realm, origin string
}

// listResumers returns a resumeFunc for each interface, named "INTERFACE merged", "INTERFACE realm" or "INTERFACE stream".
func (f restoreFleet) listResumers(realm string) map[string]resumeFunc {
	merged, byPosition := tokenReader{f, realm, ""}, tokenReader{f, realm, "site-01"}
	resumers := map[string]resumeFunc{
		"SSE stream":       merged.newEventSource("/v1/streams/" + forkedStream),
		"KurrentDB merged": merged.resumeKurrentAll, "KurrentDB stream": merged.resumeKurrentStream,
		"KurrentDB merged read": merged.resumeKurrentRead,
	}
	for order, reader := range map[string]tokenReader{"merged": merged, "realm": byPosition} {
		resumers["HTTP "+order], resumers["SSE "+order] = reader.resumeHTTP, reader.newEventSource(reader.formatReplayPath())
		resumers["gRPC "+order], resumers["CLI "+order] = reader.resumeGRPC, reader.resumeCommand
	}
	return resumers
}

func (r tokenReader) formatReplayPath() string {
	return "/v1/events?limit=1&stream_prefix=" + forkedStream + "&realm=" + r.origin
}

func (r tokenReader) openHTTP(ctx context.Context, path string, header http.Header) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.Node(r.realm+"-1").HTTPAddress+path, nil)
	require.NoError(r.t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(r.t, err)
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return nil, errors.New(string(text))
}

func (r tokenReader) resumeHTTP(ctx context.Context, token string) (string, string, error) {
	body, err := r.openHTTP(ctx, r.formatReplayPath()+"&after="+token, nil)
	if err != nil {
		return "", "", err
	}
	defer body.Close()
	var page struct {
		Events []struct{ ID string }
		// A number becomes a float64, as in JavaScript.
		Cursor any
	}
	if err := json.NewDecoder(body).Decode(&page); err != nil || len(page.Events) == 0 {
		return "", "", err
	}
	if number, isNumber := page.Cursor.(float64); isNumber {
		page.Cursor = uint64(number)
	}
	return page.Events[0].ID, fmt.Sprint(page.Cursor), nil
}

func (r tokenReader) newEventSource(path string) resumeFunc {
	return func(ctx context.Context, token string) (string, string, error) {
		body, err := r.openHTTP(ctx, path, http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {token}})
		if err != nil {
			return "", "", err
		}
		defer body.Close()
		var event struct{ ID string }
		nextToken, data, err := readServerSentEvent(body)
		if err == nil {
			err = json.Unmarshal([]byte(data), &event)
		}
		return event.ID, nextToken, err
	}
}

// readServerSentEvent returns the fields of the first event of body, or the transient error that precedes it.
func readServerSentEvent(body io.Reader) (id, data string, _ error) {
	lines := bufio.NewScanner(body)
	for lines.Scan() {
		switch name, value, _ := strings.Cut(lines.Text(), ": "); {
		case name == "id":
			id = value
		case name == "data" && id == "" && unavailablePattern.MatchString(value):
			return "", "", errors.New(value)
		case name == "data" && id != "":
			return id, value, nil
		}
	}
	return "", "", cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

func (r tokenReader) parseToken(token string) uint64 {
	number, err := strconv.ParseUint(cmp.Or(token, "0"), 10, 64)
	require.NoError(r.t, err)
	return number
}

func (r tokenReader) resumeGRPC(ctx context.Context, token string) (string, string, error) {
	connection, err := grpc.NewClient(r.Node(r.realm+"-1").GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(r.t, err)
	defer connection.Close()
	page, err := pb.NewStoreClient(connection).ReadEvents(ctx, &pb.ReadEventsRequest{Realm: r.origin, After: r.parseToken(token), Limit: 1, StreamPrefix: forkedStream})
	if len(page.GetEvents()) == 0 {
		return "", "", err
	}
	return page.Events[0].Id, fmt.Sprint(page.Cursor), nil
}

func (r tokenReader) resumeCommand(_ context.Context, token string) (string, string, error) {
	result := r.RunCommand(r.realm, "replay", "--json", "--limit=1", "--realm="+r.origin, "--stream-prefix", forkedStream, "--after", cmp.Or(token, "0"))
	if result.Stdout == "" {
		return "", "", errors.New(result.Stderr)
	}
	var event struct {
		ID     string
		Cursor json.Number
	}
	err := json.Unmarshal([]byte(result.Stdout), &event)
	return event.ID, event.Cursor.String(), err
}

func (r tokenReader) connectKurrent() *kurrentdb.Client {
	config, err := kurrentdb.ParseConnectionString("kurrentdb://" + r.Node(r.realm+"-1").GRPCAddress + "?tls=false")
	require.NoError(r.t, err)
	config.Logger = kurrentdb.NoopLogging()
	connection, err := kurrentdb.NewClient(config)
	require.NoError(r.t, err)
	return connection
}

// resumeKurrentRead skips the first event, because a read includes its start.
func (r tokenReader) resumeKurrentRead(ctx context.Context, token string) (string, string, error) {
	connection := r.connectKurrent()
	defer connection.Close()
	events, err := connection.ReadAll(ctx, kurrentdb.ReadAllOptions{From: kurrentdb.Position{Commit: r.parseToken(token)}}, 1000)
	for index := 0; err == nil; index++ {
		var next *kurrentdb.ResolvedEvent
		if next, err = events.Recv(); err == nil && index > 0 && strings.HasSuffix(next.Event.StreamID, "orders") {
			return string(next.Event.Data), fmt.Sprint(next.Event.Position.Commit), nil
		}
	}
	return "", "", err
}

func (r tokenReader) receiveKurrentEvent(subscribe func(*kurrentdb.Client) (*kurrentdb.Subscription, error)) (kurrentdb.RecordedEvent, error) {
	connection := r.connectKurrent()
	defer connection.Close()
	subscription, err := subscribe(connection)
	for err == nil {
		if message := subscription.Recv(); message.EventAppeared != nil {
			return *message.EventAppeared.Event, subscription.Close()
		} else if message.SubscriptionDropped != nil {
			err = message.SubscriptionDropped.Error
		}
	}
	return kurrentdb.RecordedEvent{}, err
}

func (r tokenReader) resumeKurrentAll(ctx context.Context, token string) (string, string, error) {
	// Some clients save only the commit position.
	options := kurrentdb.SubscribeToAllOptions{
		From:   kurrentdb.Position{Commit: r.parseToken(token), Prepare: r.parseToken(token)},
		Filter: &kurrentdb.SubscriptionFilter{Type: kurrentdb.StreamFilterType, Regex: "orders$"},
	}
	event, err := r.receiveKurrentEvent(func(connection *kurrentdb.Client) (*kurrentdb.Subscription, error) {
		return connection.SubscribeToAll(ctx, options)
	})
	return string(event.Data), fmt.Sprint(event.Position.Commit), err
}

func (r tokenReader) resumeKurrentStream(ctx context.Context, token string) (string, string, error) {
	options := kurrentdb.SubscribeToStreamOptions{From: kurrentdb.Start{}}
	if token != "" {
		options.From = kurrentdb.Revision(r.parseToken(token))
	}
	event, err := r.receiveKurrentEvent(func(connection *kurrentdb.Client) (*kurrentdb.Subscription, error) {
		return connection.SubscribeToStream(ctx, "@"+forkedStream, options)
	})
	return string(event.Data), fmt.Sprint(event.EventNumber), err
}

// savedReader is a resumeFunc with its token.
type savedReader struct {
	resume resumeFunc
	token  string
}

// unavailablePattern matches the code unavailable in the errors of every interface.
var unavailablePattern = regexp.MustCompile(`"unavailable"|\bunavailable: |code = Unavailable`)

// readNext repeats the read while the node is unavailable.
func (s savedReader) readNext(ctx context.Context) (eventID, nextToken string, err error) {
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	_ = fleet.Poll(ctx, func() error {
		if eventID, nextToken, err = s.resume(ctx, s.token); err != nil && unavailablePattern.MatchString(err.Error()) {
			return err
		}
		return nil
	})
	return eventID, nextToken, err
}

// saveReaders returns every reader of listResumers after eventCount events.
func (f restoreFleet) saveReaders(realm string, eventCount int) map[string]savedReader {
	// The reader of KurrentDB revisions needs this after a restore.
	f.requireSuccess("site-01", "restore", "accept-bare-versions", "--yes")
	if realm == "hq" {
		f.WaitForMirror("hq", "site-01")
	}
	f.WaitForReady(realm + "-1")
	readers := map[string]savedReader{}
	for name, resume := range f.listResumers(realm) {
		reader := savedReader{resume: resume}
		for range eventCount {
			var err error
			_, reader.token, err = reader.readNext(f.t.Context())
			require.NoError(f.t, err, name)
		}
		readers[name] = reader
	}
	return readers
}
