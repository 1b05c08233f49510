package traffic

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/klauspost/compress/zstd"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/checker"
)

const (
	// arrowReplayShare is the rate of Arrow replays, relative to ExtendedWorkload.OperationsPerSecond.
	arrowReplayShare = 0.25
	// maxArrowEvents makes a limit span several record batches.
	maxArrowEvents = 3 * api.MaxPageEvents
)

// newArrowEndpoints returns one endpoint per content encoding.
func newArrowEndpoints(httpAPI httpStore, nodeName string, isRestricted bool) (endpoints []endpoint) {
	kind := "arrow"
	if isRestricted {
		kind = "restricted_arrow"
	}
	for _, encoding := range []string{"identity", "gzip", "zstd"} {
		endpoints = append(endpoints, endpoint{
			store: arrowStore{httpAPI, encoding}, name: kind + " " + nodeName + " " + encoding, traits: checker.Operation{IsRestricted: isRestricted},
		})
	}
	return endpoints
}

// startArrowReplays has its own random sequence, so that it does not affect that of the other requests.
func (s *Session) startArrowReplays(ctx context.Context) {
	seeds := rand.New(rand.NewPCG(s.workload.Seed, 1))
	for _, local := range s.realms {
		s.startOpenLoop(ctx, DeriveRandom(seeds), local, arrowReplayShare*s.extended.OperationsPerSecond, s.sendArrowReplay)
	}
}

func (s *Session) sendArrowReplay(ctx context.Context, random *rand.Rand, local *realm) {
	ctx, cancel := withRandomTimeout(ctx, random)
	defer cancel()
	target := ChooseItem(random, local.arrowEndpoints...)
	replay := generateFilteredReplay(random, local, target)
	limit := 1 + random.IntN(ChooseItem(random, 3, 200, 1000, maxArrowEvents))
	// A replay without a limit starts near the head, which bounds the recorder's memory in a long run.
	if head, isKnown := local.recentCursors.Load(replay.Origin); random.IntN(4) == 0 && isKnown && !replay.Backward && head.(api.Cursor) <= replay.After+maxArrowEvents {
		limit = 0
	}
	s.readPage(ctx, random, local, target, replay, limit)
}

// arrowStore is an httpStore that replays as Arrow IPC.
type arrowStore struct {
	httpStore
	contentEncoding string
}

// ReadEvents returns a whole stream as one page. A request.Limit of 0 reads to the head.
func (a arrowStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	body, encoding, err := a.fetchStream(ctx, request)
	if err != nil {
		return api.EventPage{}, api.AsError(err, api.CodeUnavailable)
	}
	// A failure aborts the connection, so no fault explains a complete body that is malformed.
	events, err := decodeArrowStream(body, encoding)
	if err != nil {
		return api.EventPage{}, api.Errorf(api.CodeInternal, "the Arrow stream with Content-Encoding %q is malformed: %v", encoding, err)
	}
	page := buildEventPage(request, events)
	page.End = page.End || request.Limit == 0
	if request.Limit > 0 && len(events) > request.Limit {
		return page, api.Errorf(api.CodeInternal, "the Arrow stream has %d rows despite limit %d", len(events), request.Limit)
	}
	return page, nil
}

func (a arrowStore) fetchStream(ctx context.Context, request api.ReadEventsRequest) (body []byte, encoding string, err error) {
	query := buildReplayQuery(request)
	query.Set("after", fmt.Sprint(request.After))
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, a.baseURL+"/v1/events?"+query.Encode(), nil)
	if err != nil {
		return nil, "", err
	}
	call.Header.Set("Accept", "application/vnd.apache.arrow.stream")
	call.Header.Set("Accept-Encoding", a.contentEncoding)
	response, err := a.client.Do(call)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode == http.StatusOK {
		return body, response.Header.Get("Content-Encoding"), err
	}
	var refusal struct {
		Error *api.Error `json:"error"`
	}
	if json.Unmarshal(body, &refusal) != nil || refusal.Error == nil {
		return nil, "", api.Errorf(api.CodeInternal, "the body %.200q of status %d is not a JSON error", body, response.StatusCode)
	}
	return nil, "", refusal.Error
}

func decodeArrowStream(body []byte, encoding string) (events []api.Event, err error) {
	var input io.Reader = bytes.NewReader(body)
	switch encoding {
	case "gzip":
		if input, err = gzip.NewReader(input); err != nil {
			return nil, err
		}
	case "zstd":
		decoder, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return nil, err
		}
		defer decoder.Close()
		input = decoder
	}
	reader, err := ipc.NewReader(input)
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	for reader.Next() {
		if events, err = appendArrowRows(events, reader.RecordBatch()); err != nil {
			return nil, err
		}
	}
	return events, reader.Err()
}

// appendArrowRows finds the columns by their documented names.
func appendArrowRows(events []api.Event, batch arrow.RecordBatch) ([]api.Event, error) {
	columns := map[string]arrow.Array{}
	for index, column := range batch.Columns() {
		columns[batch.ColumnName(index)] = column
	}
	for row := range int(batch.NumRows()) {
		getText := func(name string) string { return columns[name].(*array.String).Value(row) }
		getInteger := func(name string) int64 { return columns[name].(*array.Int64).Value(row) }
		decodePayload := func(name string) ([]byte, error) {
			if columns[name].IsValid(row) {
				return []byte(getText(name)), nil
			}
			return base64.StdEncoding.DecodeString(getText(name + "_base64"))
		}
		data, dataError := decodePayload("data")
		metadata, metadataError := decodePayload("metadata")
		event := api.Event{
			NewEvent: api.NewEvent{ID: getText("id"), Type: getText("type"), Data: data, Metadata: metadata, Seal: columns["seal"].(*array.Boolean).Value(row)},
			Stream:   getText("stream"), Version: api.Version(getInteger("version")), Position: api.Position(getInteger("position")), Cursor: api.Cursor(getInteger("cursor")),
			Time: time.UnixMicro(int64(columns["time"].(*array.Timestamp).Value(row))),
		}
		if err := errors.Join(dataError, metadataError, event.History.UnmarshalText([]byte(getText("history")))); err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}
