package mqttapi

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

var testSettings = Settings{Rules: []Rule{
	{Topic: "greenhouse/+/#", Stream: "sensor/{2}/{1}", IDFields: []string{"boot", "/reading/number"}, TypeField: "kind"},
	{Topic: "raw/#", Stream: "{1}", Type: "Raw"},
}}

func TestRuleMapsTopicAndFields(t *testing.T) {
	require.NoError(t, testSettings.Validate("site"))
	publish := packet.Publish{Topic: "greenhouse/{2}/air/co2", Payload: []byte(`{"boot": "a", "kind": "Reading", "reading": {"number": 1.0}}`)}
	stream, mapped, refusal := testSettings.mapMessage("site", &publish)
	require.Nil(t, refusal)
	require.Equal(t, "site/sensor/air/co2/{2}", stream)
	require.Equal(t, api.NewEvent{ID: "a|1.0", Type: "Reading", Data: publish.Payload}, mapped)
}

func TestInvalidRulesAreNamed(t *testing.T) {
	for expected, rule := range map[string]Rule{
		"topic filter":       {Topic: "a/#/b"},
		"{2} in stream":      {Topic: "a/+", Stream: "{2}"},
		"{client} in stream": {Topic: "a", Stream: "{client}"},
		"within the realm":   {Topic: "a", Stream: "site/a"},
		"reserved":           {Topic: "a", Stream: "mqtt/dead-letter"},
		"exclude each other": {Topic: "a", Type: "A", TypeField: "a"},
	} {
		require.ErrorContains(t, Settings{Rules: []Rule{rule}}.Validate("site"), expected)
	}
}

// FuzzMatchTopic compares with a regular expression.
func FuzzMatchTopic(f *testing.F) {
	for _, filter := range []string{"#", "+", "a/#", "a/+", "+/+/#", "a/b", "$SYS/#"} {
		for _, topic := range []string{"a", "a/", "a/b", "ab", "/", "a/b/c", "$SYS/a"} {
			f.Add(filter, topic)
		}
	}
	f.Fuzz(func(t *testing.T, filter, topic string) {
		if validateFilter(filter) != nil || !utf8.ValidString(filter) || !utf8.ValidString(topic) {
			return
		}
		pattern := strings.NewReplacer(`\+`, "[^/]*", "/#", "(/.*)?", "#", ".*").Replace(regexp.QuoteMeta(filter))
		expected := regexp.MustCompile("(?s)^"+pattern+"$").MatchString(topic) && (!strings.HasPrefix(topic, "$") || filter[0] == '$')
		captures, matches := matchTopic(filter, topic, nil)
		require.Equal(t, expected, matches)
		if matches {
			require.Len(t, captures, strings.Count(filter, "+")+strings.Count(filter, "#"))
			require.True(t, strings.HasPrefix(topic, findLiteralPrefix(filter)))
		}
	})
}

// FuzzMapMessage requires that no message reaches the adapter's streams, and that every refused one is a valid dead letter.
func FuzzMapMessage(f *testing.F) {
	f.Add("greenhouse/1/a", []byte(`{"boot": 1, "boot": 2, "reading": []}`))
	f.Add("raw/mqtt/session/a", []byte{})
	f.Fuzz(func(t *testing.T, topic string, payload []byte) {
		publish := &packet.Publish{Topic: topic, Payload: payload}
		stream, _, refusal := testSettings.mapMessage("site", publish)
		if refusal == nil {
			require.NotRegexp(t, `^site/(\$|mqtt/session/|mqtt/dead-letter)`, stream)
			require.NoError(t, api.ValidateStream(stream))
			return
		}
		c := &connection{session: &session{user: "user", clientID: "device"}}
		letters := c.buildDeadLetters(&request{publish: *publish, refusal: refusal})
		require.NoError(t, api.ValidateAppend([]api.StreamAppend{{Stream: "site/" + deadLetterName, Events: letters}}))
	})
}
