package interfaces

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/test/harness"
)

// interfaceNames are the Go client, gRPC with generated code alone, HTTP with
// pages and with server-sent events, the CLI, and the KurrentDB Go client.
var interfaceNames = []string{"client", "grpc", "http", "sse", "cli", "kurrent"}

// selection is a read of stream, or else a replay.
type selection struct {
	stream, realm, prefix, eventType string
	after                            api.Cursor
	follows                          bool
}

func (s selection) toRequest() api.ReadEventsRequest {
	return api.ReadEventsRequest{Realm: s.realm, After: s.after, Wait: s.follows, Filter: api.Filter{StreamPrefix: s.prefix, Types: strings.Fields(s.eventType)}}
}

// formatPath uses after as the first version of a stream.
func (s selection) formatPath() string {
	if s.stream != "" {
		return fmt.Sprintf("/v1/streams/%s?from=%d", s.stream, s.after)
	}
	return "/v1/events?" + strings.Join(s.listParameters("", "stream_prefix"), "&")
}

func (s selection) listParameters(marker, prefixName string) (parameters []string) {
	for name, value := range map[string]string{"after": fmt.Sprint(s.after), "realm": s.realm, prefixName: s.prefix, "type": s.eventType} {
		if value != "" {
			parameters = append(parameters, marker+name+"="+value)
		}
	}
	return parameters
}

// idVisitor returns false to end a read.
type idVisitor func(id string) bool

// driver is one interface to a realm.
type driver struct {
	readIDs func(context.Context, selection, idVisitor) error
	// appendEvent is nil for an interface that is not meant for many short calls.
	appendEvent  func(stream string, event api.NewEvent) error
	importsFiles bool
	// subscriberCount is 0 for an interface that is not meant for many subscriptions.
	subscriberCount int
}

// connections has a connection to one node for each interface.
type connections struct {
	b       *testing.B
	node    *fleet.Node
	store   *client.Client
	stub    pb.StoreClient
	kurrent *kurrentdb.Client
	http    *http.Client
}

func connectDrivers(b *testing.B, local *harness.Fleet, node *fleet.Node) map[string]driver {
	connection, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(protoconv.MaxResponseBytes)))
	require.NoError(b, err)
	config, err := kurrentdb.ParseConnectionString("kurrentdb://" + node.GRPCAddress + "?tls=false")
	require.NoError(b, err)
	config.Logger = kurrentdb.NoopLogging()
	kurrent, err := kurrentdb.NewClient(config)
	require.NoError(b, err)
	b.Cleanup(func() { _, _ = connection.Close(), kurrent.Close() })
	c := connections{b, node, local.NewClient("hq"), pb.NewStoreClient(connection), kurrent, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}}
	return map[string]driver{
		"client":  {readIDs: c.readWithClient, appendEvent: c.appendWithClient, subscriberCount: 1000},
		"grpc":    {readIDs: c.readWithStub, appendEvent: c.appendWithStub, subscriberCount: 1000},
		"http":    {readIDs: c.readWithHTTP, appendEvent: c.appendWithHTTP},
		"sse":     {readIDs: c.readWithServerSentEvents, subscriberCount: 1000},
		"cli":     {readIDs: c.readWithCLI, importsFiles: true},
		"kurrent": {readIDs: c.readWithKurrent, appendEvent: c.appendWithKurrent, subscriberCount: 100},
	}
}

func (c connections) readWithClient(ctx context.Context, selected selection, visit idVisitor) error {
	events := api.ReplayEvents(ctx, c.store, selected.toRequest())
	if selected.stream != "" {
		events = api.ReadStreamEvents(ctx, c.store, api.ReadStreamRequest{Stream: selected.stream})
	}
	for event, err := range events {
		if err != nil || !visit(event.ID) {
			return err
		}
	}
	return nil
}

func (c connections) appendWithClient(stream string, event api.NewEvent) error {
	_, err := c.store.Append(context.Background(), api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{event}})
	return err
}

func (c connections) readWithStub(ctx context.Context, selected selection, visit idVisitor) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var stream grpc.ClientStream
	var page interface{ GetEvents() []*pb.Event } = &pb.EventPage{}
	if selected.stream == "" {
		stream, err = c.stub.SubscribeEvents(ctx, protoconv.ToReadEventsRequest(selected.toRequest()))
	} else {
		page = &pb.StreamPage{}
		stream, err = c.stub.SubscribeStream(ctx, &pb.ReadStreamRequest{Stream: selected.stream})
	}
	for err == nil {
		if err = stream.RecvMsg(page); slices.ContainsFunc(page.GetEvents(), func(event *pb.Event) bool { return !visit(event.Id) }) {
			break
		}
	}
	return err
}

func (c connections) appendWithStub(stream string, event api.NewEvent) error {
	events := []*pb.NewEvent{{Id: event.ID, Type: event.Type, Data: event.Data, Binary: event.Binary}}
	_, err := c.stub.Append(context.Background(), &pb.AppendRequest{Appends: []*pb.StreamAppend{{Stream: stream, Expectation: pb.Expectation_EXPECTATION_ANY, Events: events}}})
	return err
}

// scanIDs finds the IDs in JSON events without parsing them, so that it measures
// the node. It returns the last bytes of input, or nil if visit ended the scan.
func scanIDs(input io.Reader, visit idVisitor) (end []byte, err error) {
	const marker, idLength, endLength = `,"id":"`, 36, 256
	reader := bufio.NewReaderSize(input, 64<<10)
	for retainedCount := 0; err == nil; retainedCount = reader.Buffered() {
		_, err = reader.Peek(retainedCount + 1)
		end, _ = reader.Peek(reader.Buffered())
		for {
			_, rest, _ := bytes.Cut(end, []byte(marker))
			if len(rest) < idLength {
				break
			}
			if end = rest; !visit(string(rest[:idLength])) {
				return nil, nil
			}
		}
		_, _ = reader.Discard(reader.Buffered() - min(len(end), endLength))
	}
	if errors.Is(err, io.EOF) {
		return end, nil
	}
	return nil, err
}

func (c connections) callHTTP(ctx context.Context, method, path, accept string, body []byte, readBody func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, c.node.URL(path), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {accept}}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s returned %s", method, path, response.Status)
	}
	return readBody(response.Body)
}

func discardBody(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}

var pageCursorPattern = regexp.MustCompile(`\],"cursor":(\d+)`)

func (c connections) readWithHTTP(ctx context.Context, selected selection, visit idVisitor) (err error) {
	for hasMore := true; hasMore && err == nil; {
		err = c.callHTTP(ctx, http.MethodGet, selected.formatPath()+"&limit=10000", "*/*", nil, func(body io.Reader) error {
			start := selected.after
			end, err := scanIDs(body, func(id string) bool { selected.after++; return visit(id) })
			if match := pageCursorPattern.FindSubmatch(end); match != nil {
				_, err = fmt.Sscan(string(match[1]), &selected.after)
			}
			hasMore = end != nil && selected.after > start
			return cmp.Or(err, discardBody(body))
		})
	}
	return err
}

func (c connections) readWithServerSentEvents(ctx context.Context, selected selection, visit idVisitor) error {
	return c.callHTTP(ctx, http.MethodGet, selected.formatPath(), "text/event-stream", nil, func(body io.Reader) error {
		_, err := scanIDs(body, visit)
		return err
	})
}

func appendEventFields(buffer []byte, event api.NewEvent) []byte {
	buffer = fmt.Appendf(buffer, `"id":"%s","type":"%s",`, event.ID, event.Type)
	if event.Binary {
		return append(base64.StdEncoding.AppendEncode(append(buffer, `"data_base64":"`...), event.Data), '"')
	}
	return append(append(buffer, `"data":`...), event.Data...)
}

func (c connections) appendWithHTTP(stream string, event api.NewEvent) error {
	body := append(appendEventFields([]byte(`{"expected_version":"any","events":[{`), event), "}]}"...)
	return c.callHTTP(context.Background(), http.MethodPost, "/v1/streams/"+stream, "*/*", body, discardBody)
}

func (c connections) readWithCLI(ctx context.Context, selected selection, visit idVisitor) error {
	arguments := append([]string{"replay"}, selected.listParameters("--", "stream-prefix")...)
	if selected.stream != "" {
		arguments = []string{"read", selected.stream}
	}
	command := harness.NewCommand(ctx, c.b, append(arguments, "--json", "--endpoint", c.node.GRPCAddress)...)
	output, err := command.StdoutPipe()
	if err = cmp.Or(err, command.Start()); err != nil {
		return err
	}
	_, err = scanIDs(output, func(id string) bool { visit(id); return true })
	return cmp.Or(err, command.Wait())
}

func (c connections) readWithKurrent(ctx context.Context, selected selection, visit idVisitor) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var stream *kurrentdb.ReadStream
	switch {
	case selected.follows || selected.prefix != "" || selected.eventType != "":
		return c.subscribeWithKurrent(ctx, selected, visit)
	case selected.stream != "":
		stream, err = c.kurrent.ReadStream(ctx, "@"+selected.stream, kurrentdb.ReadStreamOptions{}, math.MaxUint64)
	default:
		stream, err = c.kurrent.ReadAll(ctx, kurrentdb.ReadAllOptions{From: kurrentdb.Position{Commit: uint64(selected.after + 1)}}, math.MaxUint64)
	}
	for err == nil {
		var resolved *kurrentdb.ResolvedEvent
		if resolved, err = stream.Recv(); err == nil && !visit(resolved.Event.EventID.String()) {
			break
		}
	}
	return err
}

// subscribeWithKurrent also serves filtered replays, because that client filters only subscriptions.
func (c connections) subscribeWithKurrent(ctx context.Context, selected selection, visit idVisitor) error {
	options := kurrentdb.SubscribeToAllOptions{From: kurrentdb.Position{Commit: uint64(selected.after)}}
	if selected.prefix != "" {
		options.Filter = &kurrentdb.SubscriptionFilter{Type: kurrentdb.StreamFilterType, Prefixes: []string{"@" + selected.prefix}}
	} else if selected.eventType != "" {
		options.Filter = &kurrentdb.SubscriptionFilter{Type: kurrentdb.EventFilterType, Prefixes: []string{selected.eventType}}
	}
	subscription, err := c.kurrent.SubscribeToAll(ctx, options)
	for err == nil {
		if message := subscription.Recv(); message.SubscriptionDropped != nil {
			err = message.SubscriptionDropped.Error
		} else if message.EventAppeared != nil && !visit(message.EventAppeared.Event.EventID.String()) {
			break
		}
	}
	return err
}

func (c connections) appendWithKurrent(stream string, event api.NewEvent) error {
	converted := kurrentdb.EventData{EventID: uuid.MustParse(event.ID), EventType: event.Type, Data: event.Data}
	if !event.Binary {
		converted.ContentType = kurrentdb.ContentTypeJson
	}
	_, err := c.kurrent.AppendToStream(context.Background(), "@"+stream, kurrentdb.AppendToStreamOptions{}, converted)
	return err
}
