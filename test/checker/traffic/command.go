package traffic

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"os/exec"
	"strings"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

// commandStore runs one realmlog command per call.
type commandStore struct {
	executable  string
	environment []string
	// realm is the value of --via. If it is empty, a command fails with api.CodeInvalidArgument if a promotion changes the realm of its node.
	realm string
}

func newCommandEndpoint(executable, realm, address string, user login.Settings) endpoint {
	environment := append(fleet.ListInheritedEnvironment(), "GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0",
		"REALMLOG_ENDPOINT="+address, "REALMLOG_CA="+user.CA, "REALMLOG_USER="+user.User, "REALMLOG_PASSWORD="+user.Password)
	return endpoint{
		name: "cli", store: commandStore{executable, environment, realm}, hasRetries: true, traits: checker.Operation{HasTextError: true},
		limitAppend: func(part api.StreamAppend) api.StreamAppend {
			part.Events = part.Events[:1]
			return part
		},
	}
}

func (commandStore) Close() error { return nil }

// runCommand passes each JSON value that the command prints to receive, until that returns
// false. A command that is killed because ctx ends gives an error with killedCode.
func runCommand[Value any](ctx context.Context, c commandStore, arguments []string, input []byte, killedCode api.Code, receive func(Value) bool) error {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, c.executable, append(arguments, "--json", "--via="+c.realm)...)
	command.Env, command.Stdin, command.Stderr = c.environment, bytes.NewReader(input), &stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		if err = decodeValues(stdout, receive); err != nil {
			_ = command.Process.Kill()
		}
		err = cmp.Or(err, command.Wait())
	}
	switch {
	case err == nil || errors.Is(err, errReceiverStopped):
		return nil
	case ctx.Err() != nil:
		return api.AsError(ctx.Err(), killedCode)
	}
	return parseErrorText(fmt.Sprint(&stderr, err), api.CodeInternal)
}

var errReceiverStopped = errors.New("the receiver stopped")

func decodeValues[Value any](output io.Reader, receive func(Value) bool) error {
	for decoder := json.NewDecoder(output); decoder.More(); {
		var value Value
		if err := decoder.Decode(&value); err != nil {
			return err
		} else if !receive(value) {
			return errReceiverStopped
		}
	}
	return nil
}

// appendFlags adds the flags that correspond to the parameters of an HTTP read.
func appendFlags(arguments []string, query url.Values) []string {
	for name, values := range query {
		for _, value := range values {
			if name == "direction" {
				name, value = value, "true"
			}
			arguments = append(arguments, "--"+strings.ReplaceAll(name, "_", "-")+"="+value)
		}
	}
	return arguments
}

func (c commandStore) Append(ctx context.Context, appends ...api.StreamAppend) (results []api.AppendResult, _ error) {
	part, event := appends[0], appends[0].Events[0]
	arguments := []string{
		"append", part.Stream, "--id", event.ID, "--type", event.Type, "--data-file=-", "--metadata", string(event.Metadata), fmt.Sprint("--seal=", event.Seal),
		fmt.Sprint("--expected-version=", cmp.Or(expectedVersionNames[part.ExpectedVersion], any(part.ExpectedVersion))),
	}
	if part.ExpectedHistory != 0 {
		arguments = append(arguments, "--expected-history", part.ExpectedHistory.String())
	}
	err := runCommand(ctx, c, arguments, event.Data, api.CodeOutcomeUnknown, func(result api.AppendResult) bool {
		results = append(results, result)
		return true
	})
	return results, err
}

func (c commandStore) streamEvents(ctx context.Context, query url.Values, arguments ...string) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		receive := func(event httpEvent) bool { return yield(decodeEvents(event)[0], nil) }
		if err := runCommand(ctx, c, appendFlags(arguments, query), nil, api.CodeUnavailable, receive); err != nil {
			yield(api.Event{}, err)
		}
	}
}

// ReadStream always reads backward from the end.
func (c commandStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	events, err := collectEvents(c.streamEvents(ctx, buildPageQuery(request.Limit, request.Stale), "read", request.Stream, "--backward"))
	return buildStreamPage(events), err
}

func (c commandStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	events, err := collectEvents(c.streamEvents(ctx, buildReplayQuery(request), "replay", fmt.Sprint("--after=", request.After)))
	return buildEventPage(request, events), err
}

func (c commandStore) SubscribeEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return c.streamEvents(ctx, buildReplayQuery(request), "replay", "--follow", fmt.Sprint("--after=", request.After))
}

func (c commandStore) ListStreams(ctx context.Context, request api.ListStreamsRequest) (list api.StreamList, _ error) {
	arguments := appendFlags([]string{"streams", request.Prefix, "--after=" + request.After}, buildPageQuery(request.Limit, request.Stale))
	err := runCommand(ctx, c, arguments, nil, api.CodeUnavailable, func(info api.StreamInfo) bool {
		list.Streams = append(list.Streams, info)
		return true
	})
	list.End = len(list.Streams) < request.Limit
	return list, err
}
