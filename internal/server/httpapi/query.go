package httpapi

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
)

// query parses URL parameters. Each take method consumes one; finish reports
// the first invalid or unknown one. An empty value is the same as none.
type query struct {
	values url.Values
	err    error
}

func parseQuery(request *http.Request) *query {
	values, err := url.ParseQuery(request.URL.RawQuery)
	q := &query{values: values}
	if err != nil {
		q.fail("malformed query: %.200v", err)
	}
	return q
}

func (q *query) fail(format string, arguments ...any) {
	if q.err == nil {
		q.err = api.Errorf(api.CodeInvalidArgument, format, arguments...)
	}
}

func (q *query) finish() error {
	if len(q.values) > 0 {
		q.fail("unknown query parameter %.80q", slices.Sorted(maps.Keys(q.values))[0])
	}
	return q.err
}

func (q *query) takeList(name string) []string {
	values := slices.DeleteFunc(q.values[name], func(value string) bool { return value == "" })
	delete(q.values, name)
	return values
}

func (q *query) takeText(name string) string {
	values := q.takeList(name)
	if len(values) == 0 {
		return ""
	}
	if len(values) > 1 {
		q.fail("query parameter %s appears %d times", name, len(values))
	}
	return values[0]
}

// takeNumber returns a non-negative integer, or fallback if there is none.
func (q *query) takeNumber(name string, fallback int64) int64 {
	return q.parseNumber(name, q.takeText(name), fallback)
}

func (q *query) parseNumber(name, text string, fallback int64) int64 {
	if text == "" {
		return fallback
	}
	number, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		q.fail("%s %.80q must be a non-negative 64-bit integer", name, text)
	}
	return int64(number)
}

// takeLimit returns 0 if there is no limit parameter.
func (q *query) takeLimit() int {
	limit := q.takeNumber("limit", -1)
	if limit == 0 {
		q.fail("limit 0 must be at least 1")
	}
	return int(max(limit, 0))
}

// takeSwitch reports whether the parameter is onValue. Its default is offValue.
func (q *query) takeSwitch(name, offValue, onValue string) bool {
	text := q.takeText(name)
	if text != "" && text != offValue && text != onValue {
		q.fail("%s %.80q must be %s or %s", name, text, offValue, onValue)
	}
	return text == onValue
}

func (q *query) takeBool(name string) bool { return q.takeSwitch(name, "false", "true") }

func (q *query) takeBackward() bool { return q.takeSwitch("direction", "forward", "backward") }

func (q *query) takeStale() bool { return q.takeSwitch("consistency", "linearizable", "stale") }

func (q *query) takeTime(name string) time.Time {
	text := q.takeText(name)
	if text == "" {
		return time.Time{}
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		q.fail("%s %.80q must be an RFC 3339 time such as 2027-01-08T09:00:00Z, with a plus sign escaped as %%2B", name, text)
	}
	return api.NormalizeTimeBound(parsed)
}

// defaultReadTimeout bounds a read that waits, unless the request has a timeout parameter.
const defaultReadTimeout = 30 * time.Second

func (q *query) takeTimeout() time.Duration {
	text := q.takeText("timeout")
	if text == "" {
		return defaultReadTimeout
	}
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout <= 0 {
		q.fail("timeout %.80q must be a positive duration such as 500ms or 2m", text)
	}
	return timeout
}
