package jobspec

import (
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	// minUnixSeconds is in 1973. A smaller number is more likely a counter, or a spreadsheet's count of days.
	minUnixSeconds = 1e8
	// maxUnixSeconds is in the year 5138. A larger number has a finer unit.
	maxUnixSeconds = 1e11
)

var (
	// calendarTimeSyntax matches upper-case text that starts with the year. Its groups are the year, month, day, hour,
	// minute, second, the name of UTC, and the hours and minutes of the offset. A zone's name may follow an offset.
	calendarTimeSyntax = regexp.MustCompile(`^([12]\d{3})[-/.]?(\d\d)[-/.]?(\d\d)` +
		`(?:[T_ ]?(\d\d?)(?:[-:]?(\d\d)(?:[-:]?(\d\d))?)?(?:[.,]\d+)?` +
		` ?(Z|UTC|GMT)?(?:([-+]\d\d)(?::?(\d\d))?(?: [-+A-Z0-9]+|\[[^\]]+\])?)?)?$`)
	// unixTimeSyntax has the lengths of seconds, milliseconds, microseconds and nanoseconds between 1973 and 2286.
	unixTimeSyntax = regexp.MustCompile(`^\d{9,10}(\d{3}){0,3}(\.\d+)?$|^\d\.\d+E\+?\d+$`)
)

// ReadEventTime returns the value of TimeField in the JSON data of an event. A time without an offset is in the job's zone.
func (s *Source) ReadEventTime(data []byte) (_ time.Time, isValid bool) {
	for key := range strings.SplitSeq(s.TimeField, ".") {
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(data, &fields) // Anything but an object has no fields.
		data = fields[key]
	}
	text := string(data)
	_ = json.Unmarshal(data, &text) // A number stays as it is written.
	text = strings.ToUpper(strings.TrimSpace(text))
	isUnixTime := unixTimeSyntax.MatchString(text)
	// Twelve digits that start with 20 are a minute such as 202612010930, and not milliseconds in 1976.
	if isUnixTime && (len(text) != len("202612010930") || !strings.HasPrefix(text, "20") || strings.Contains(text, ".")) {
		seconds, err := strconv.ParseFloat(text, 64)
		for err == nil && seconds > maxUnixSeconds {
			seconds /= 1000
		}
		return time.Unix(int64(seconds), 0), err == nil && seconds >= minUnixSeconds
	}
	if groups := calendarTimeSyntax.FindStringSubmatch(text); groups != nil {
		return parseCalendarTime(groups[1:], s.job.clock.location)
	}
	for _, layout := range []string{time.RFC1123Z, "Mon, 02 Jan 2006 15:04:05 GMT"} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}

// ListOccurrences returns the instants that a result of ReadEventTime can mean. Only a time without an offset has the job's location.
func (s *Source) ListOccurrences(eventTime time.Time) []time.Time {
	if eventTime.Location() != s.job.clock.location {
		return []time.Time{eventTime}
	}
	return s.job.clock.listInstants(stripOffset(eventTime))
}

// parseCalendarTime takes the groups of calendarTimeSyntax.
func parseCalendarTime(groups []string, location *time.Location) (_ time.Time, isValid bool) {
	padNumber := func(digits string) string { return "00"[len(digits):] + digits }
	layout := "20060102150405"
	text := strings.Join(groups[:3], "") + padNumber(groups[3]) + padNumber(groups[4]) + padNumber(groups[5])
	if offsetHours := groups[7]; offsetHours != "" {
		layout, text = layout+offsetLayout, text+offsetHours+padNumber(groups[8])
		location = time.UTC
	} else if groups[6] != "" {
		location = time.UTC
	}
	parsed, err := time.ParseInLocation(layout, text, location)
	return parsed, err == nil
}
