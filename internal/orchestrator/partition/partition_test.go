package partition

import (
	"fmt"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestNameCannotEscapeADirectoryOrBecomeACommand(t *testing.T) {
	for _, name := range []string{"site/a", "site-01/rollup/2027-01-08T09:30+0100", "site/zone=été/v1.2_x"} {
		require.NoError(t, Validate(name))
	}
	for _, name := range []string{
		"", "site", "site/", "/etc/passwd", "../a", "site/../a", "site/./a", "site//a", "site/a/", `site/a\b`, "site/-rf", "site/a b",
		"site/$(id)", "site/`id`", "site/a;b", "site/a*", "site/~", "site/a\n", "site/a\x00", "site/\xff", "site/" + strings.Repeat("a", 161),
	} {
		require.Error(t, Validate(name), name)
	}
}

func TestPatternMatchesWithinSegments(t *testing.T) {
	pattern, err := ParsePattern("a.b/{day}T{hour}")
	require.NoError(t, err)
	values, _ := pattern.Match("a.b/2027-01-08T09")
	require.Equal(t, map[string]string{"day": "2027-01-08", "hour": "09"}, values)
	for _, text := range []string{"aXb/1T2", "a.b/T2", "a.b/1T2/3", "x/a.b/1T2", "a.b/..T2", "a.b/1T-rf"} {
		_, matches := pattern.Match(text)
		require.False(t, matches, text)
	}
	for _, text := range []string{"", "a/{}", "a/{x", "{a}{b}", "{day}/{DAY}", "../{a}", "a/{0..3}"} {
		_, err := ParsePattern(text)
		require.Error(t, err, text)
	}
}

func TestOverlapAgreesWithExhaustiveSearch(t *testing.T) {
	names := []string{""}
	for index := 0; len(names[index]) < 6; index++ {
		names = append(names, names[index]+"a", names[index]+"b", names[index]+"/")
	}
	tokens := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "/", "*", "?", "[ab]"}), 0, 4)
	rapid.Check(t, func(t *rapid.T) {
		first, second := strings.Join(tokens.Draw(t, "first"), ""), strings.Join(tokens.Draw(t, "second"), "")
		expected := false
		for _, name := range names {
			matchesFirst, _ := path.Match(first, name)
			matchesSecond, _ := path.Match(second, name)
			expected = expected || matchesFirst && matchesSecond
		}
		require.Equal(t, expected, GlobsOverlap(first, second))
	})
}

func TestRangeExpands(t *testing.T) {
	for text, expected := range map[string]string{
		"s/a":                              "s/a",
		"s/{08..11}":                       "s/08 s/09 s/10 s/11",
		"s-{1..2}/{a,b}/{9..10}":           "s-1/a/9 s-1/a/10 s-1/b/9 s-1/b/10 s-2/a/9 s-2/a/10 s-2/b/9 s-2/b/10",
		"s/{2027-11..2028-01}":             "s/2027-11 s/2027-12 s/2028-01",
		"s/{2028-02-28..2028-03-01}":       "s/2028-02-28 s/2028-02-29 s/2028-03-01",
		"s/{2027-12-31T23..2028-01-01T00}": "s/2027-12-31T23 s/2028-01-01T00",
	} {
		parsed, err := ParseRange(text, 8)
		require.NoError(t, err)
		var names []string
		for index := range parsed.Len() {
			names = append(names, parsed.At(index))
		}
		require.Equal(t, expected, strings.Join(names, " "))
	}
}

func TestInvalidRangeNamesItsCause(t *testing.T) {
	for text, message := range map[string]string{
		"s/{3..1}":                         "ends before it starts",
		"s/{2027-02-28..2027-02-30}":       "must be a list",
		"s/{day}":                          "must be a list",
		"s/{a,..}/x":                       `".."`,
		"s/{1..2":                          "'{'",
		"s/{1..999999}/{1..999999999}":     "more than 1000000",
		"s-{1..2}/a":                       "one realm",
		"s/" + strings.Repeat("{a,b}", 19): "combinations",
	} {
		_, err := ParseRealmRange(text, 1_000_000)
		require.ErrorContains(t, err, message)
	}
}

func FuzzRangeAndPattern(f *testing.F) {
	f.Add("s/{a,b}/{00..23}/{2027-01-01..2027-01-03}", "a/{x}/{y}")
	f.Fuzz(func(t *testing.T, rangeText, patternText string) {
		parsed, _ := ParseRange(rangeText, 1000)
		for index := range parsed.Len() {
			name := parsed.At(index)
			require.NoError(t, Validate(name))
			require.True(t, filepath.IsLocal(name) && filepath.Clean(name) == name)
		}
		if pattern, err := ParsePattern(patternText); err == nil {
			require.True(t, pattern.Overlaps(pattern))
		}
	})
}

func TestSegmentWithSeveralVariablesIsSplitAtItsDateOrRefused(t *testing.T) {
	for _, test := range [][3]string{
		{"{zone}-{day}", "north-2025-06-02", "map[day:2025-06-02 zone:north]"},
		{"{zone}-{day}", "north-east-2025-06-02", "map[day:2025-06-02 zone:north-east]"},
		{"{day}-{zone}", "2025-06-02-north-east", "map[day:2025-06-02 zone:north-east]"},
		{"{year}-{month}-{day}", "2025-06-02", "map[day:02 month:06 year:2025]"},
		{"{day}-{hour}", "2027-01-08-09", "map[day:2027-01-08 hour:09]"},
		{"{zone}-{day}-{hour}", "north-east-2027-01-08-09", "map[day:2027-01-08 hour:09 zone:north-east]"},
		{"{day}/{hour}/{zone}-{month}", "2027-01-08/09/north-2027-01", "map[day:2027-01-08 hour:09 month:2027-01 zone:north]"},
		{"{zone}-{day}", "north-2-20270108", "map[day:20270108 zone:north-2]"},
		{"{zone}-{hour}", "north-east-09", "map[hour:09 zone:north-east]"},
		{"{hour}-{zone}", "09-north-east", "map[hour:09 zone:north-east]"},
		{"{crop}-{zone}", "basil-north", "map[crop:basil zone:north]"},
		{"{crop}-{zone}", "basil-north-east", ""},
		{"{zone}-{day}", "north-06-02", ""},
	} {
		pattern, err := ParsePattern(test[0])
		require.NoError(t, err)
		values, matches := pattern.Match(test[1])
		require.True(t, matches)
		if err := pattern.CheckUniqueMatch(test[1]); test[2] == "" {
			require.ErrorContains(t, err, "is ambiguous")
		} else {
			require.NoError(t, err)
			require.Equal(t, test[2], fmt.Sprint(values))
		}
	}
}

func TestOffsetOfATimeVariableFollowsTheCalendarOrFails(t *testing.T) {
	for _, test := range [][3]string{
		{"{hour-1}", "10", "09"}, {"{hour+1}", "23", ""}, {"{hour-1}", "00", ""}, {"{minute-15}", "20", "05"}, {"{month+1}", "12", ""},
		{"{day-1}", "10", "09"}, {"{day-1}", "31", "30"}, {"{day-1}", "01", ""}, {"{day+1}", "28", ""}, {"{day-1}", "100", "99"},
		{"{day-1}", "20270301", "20270228"}, {"{month-1}", "202701", "202612"}, {"{hour+1}", "2027013123", "2027020100"},
		{"{date-1}", "20270302", "20270301"}, {"{date-1}", "20270301", ""}, {"{batch-1}", "10", "9"}, {"{batch-1}", "010", "009"},
		{"{week-1}", "10", "09"}, {"{week-1}", "01", ""}, {"{week+1}", "52", ""},
	} {
		name := referenceSyntax.FindStringSubmatch(test[0])[1]
		shifted, err := Substitute(test[0], map[string]string{name: test[1]})
		if test[2] == "" {
			require.ErrorContains(t, err, "has no value", test)
		} else {
			require.NoError(t, err, test)
			require.Equal(t, test[2], shifted, test)
		}
	}
}

func TestIntervalOfACompactTimeFollowsTheCalendar(t *testing.T) {
	for template, expected := range map[string]string{
		"{{day-3}..{day}}": "{20270130,20270131,20270201,20270202}", "{20270131..{day}}": "{20270131,20270201,20270202}",
		"{{day-1}..{day}}": "{20270201..20270202}", "{{month-2}..{month}}/{1..{batch}}": "{202611,202612,202701}/{1..3}",
	} {
		text, err := Substitute(template, map[string]string{"day": "20270202", "month": "202701", "batch": "3"})
		require.NoError(t, err)
		require.Equal(t, expected, text)
	}
}
