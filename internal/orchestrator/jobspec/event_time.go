package jobspec

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// minUnixSeconds is in 1973. A smaller number is more likely a counter, or a spreadsheet's count of days.
	minUnixSeconds = 1e8
	// maxUnixSecondsDigits reaches the year 5138. A longer number has a finer unit.
	maxUnixSecondsDigits = 11
	// minZoneOffset is the lowest offset from UTC that a zone has.
	minZoneOffset = -12 * time.Hour
)

var (
	// calendarTimeSyntaxes has the times whose minutes and seconds follow "-", and those of ISO 8601, in which "-" starts an offset.
	calendarTimeSyntaxes = []*regexp.Regexp{compileCalendarTimeSyntax(`-`), compileCalendarTimeSyntax(`:?`)}
	// unixTimeSyntax has the lengths of seconds, milliseconds, microseconds and nanoseconds between 1973 and 2286.
	// Its groups are the integer, or else the digits and the exponent.
	unixTimeSyntax = regexp.MustCompile(`^(\d{9,10}(?:\d{3}){0,3})(?:\.\d+)?$|^(\d\.\d+)E\+?(\d\d?)$`)
)

// compileCalendarTimeSyntax matches upper-case text that starts with the year. Its groups are the year, month, day, hour,
// minute, second, the name of UTC, and the hours and minutes of the offset. A zone's name may follow an offset.
func compileCalendarTimeSyntax(separator string) *regexp.Regexp {
	return regexp.MustCompile(`^([12]\d{3})[-/.]?(\d\d)[-/.]?(\d\d)` +
		`(?:[T_ ]?(\d\d?)(?:` + separator + `(\d\d)(?:` + separator + `(\d\d))?)?(?:[.,]\d+)?` +
		` ?(Z|UTC|GMT)?(?:([-+]\d\d)(?::?(\d\d))?(?: [-+A-Z0-9]+|\[[^\]]+\])?)?)?$`)
}

// ListEventTimes returns each instant that TimeField in the JSON data of an event can mean, the most likely first.
// A time without an offset is in the job's zone. hasValue is false if the field is absent, null or empty.
func (s *Source) ListEventTimes(data []byte) (instants []time.Time, hasValue bool) {
	for key := range strings.SplitSeq(s.TimeField, ".") {
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(data, &fields) // Anything but an object has no fields.
		data = fields[key]
	}
	text := string(data)
	_ = json.Unmarshal(data, &text) // A number stays as it is written.
	if text = strings.ToUpper(strings.TrimSpace(text)); text == "" || string(data) == "null" {
		return nil, false
	}
	instant, isUnixTime := parseUnixTime(text)
	// 2026120109 and 202612010930 are Unix times, but also an hour and a minute.
	if !isUnixTime || strings.HasPrefix(text, "20") && len(text) <= len("202612010930") {
		instants = s.job.clock.parseCalendarTimes(text)
	}
	if isUnixTime {
		return append(instants, instant), true
	}
	for _, layout := range []string{time.RFC1123Z, "Mon, 02 Jan 2006 15:04:05 GMT"} {
		if len(instants) > 0 {
			break
		} else if parsed, err := time.Parse(layout, text); err == nil {
			instants = append(instants, parsed)
		}
	}
	return instants, true
}

// parseUnixTime truncates the digits of text to seconds. A float64 would round the end of a period into the next one.
func parseUnixTime(text string) (_ time.Time, isValid bool) {
	groups := unixTimeSyntax.FindStringSubmatch(text)
	if groups == nil {
		return time.Time{}, false
	}
	digits := groups[1]
	if digits == "" {
		exponent, _ := strconv.Atoi(groups[3]) // The group has only digits.
		digits = (strings.Replace(groups[2], ".", "", 1) + strings.Repeat("0", exponent))[:exponent+1]
	}
	for digits = strings.TrimLeft(digits, "0"); len(digits) > maxUnixSecondsDigits; {
		digits = digits[:len(digits)-3]
	}
	seconds, _ := strconv.ParseInt(digits, 10, 64) // No digits are 0.
	return time.Unix(seconds, 0), seconds >= minUnixSeconds
}

// parseCalendarTimes returns two instants for a repeated local time, and for 09-05, whose end may be minutes or an offset.
func (c localClock) parseCalendarTimes(text string) (instants []time.Time) {
	for _, syntax := range calendarTimeSyntaxes {
		groups := syntax.FindStringSubmatch(text)
		if groups == nil {
			continue
		}
		parsed, isValid := parseCalendarTime(groups[1:], c.location)
		if !isValid || stripOffset(parsed).Sub(parsed) < minZoneOffset {
			continue
		}
		if hasOffset := groups[7]+groups[8] != ""; hasOffset {
			instants = append(instants, parsed)
		} else {
			instants = append(instants, c.listInstants(stripOffset(parsed))...)
		}
	}
	return slices.CompactFunc(instants, time.Time.Equal)
}

// parseCalendarTime takes the groups of compileCalendarTimeSyntax.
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
