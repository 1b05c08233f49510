package mqttapi

import (
	"strings"

	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

const wildcards = "+#"

// validateFilter checks that each wildcard is a whole level, and that # is the last.
func validateFilter(filter string) *packet.Error {
	levels := strings.Split(filter, "/")
	for index, level := range levels {
		isWildcard := level == "+" || level == "#" && index == len(levels)-1
		if filter == "" || !isWildcard && strings.ContainsAny(level, wildcards) {
			return packet.Errorf(packet.InvalidTopicFilter, "topic filter %.255q must not be empty; + must be a whole level, and # the whole last level", filter)
		}
	}
	return nil
}

// matchTopic reports whether the valid filter matches topic, and appends to captures what each wildcard has matched.
func matchTopic(filter, topic string, captures []string) (_ []string, matches bool) {
	if strings.HasPrefix(topic, "$") && !strings.HasPrefix(filter, "$") {
		return nil, false
	}
	for {
		expected, filterRest, hasMoreFilter := strings.Cut(filter, "/")
		if expected == "#" {
			return append(captures, topic), true
		}
		level, topicRest, hasMoreTopic := strings.Cut(topic, "/")
		if expected == "+" {
			captures = append(captures, level)
		} else if expected != level {
			return nil, false
		}
		// The filter a/# also matches a.
		if !hasMoreFilter || !hasMoreTopic && filterRest != "#" {
			return captures, hasMoreFilter == hasMoreTopic
		}
		filter, topic = filterRest, topicRest
	}
}

// findLiteralPrefix returns a prefix of every topic that filter matches.
func findLiteralPrefix(filter string) string {
	prefix, _, _ := strings.Cut(filter, "+")
	return strings.TrimSuffix(strings.TrimSuffix(prefix, "/#"), "#")
}
