package kurrentapi

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

const (
	maxPatternBytes = 4096
	maxPrefixCount  = 1000
	// defaultSearchWindow is the protocol's count of examined events per checkpoint interval.
	defaultSearchWindow = 32
)

// eventFilter selects events by their type or stream name as the client sees
// them. The zero value selects every event.
type eventFilter struct {
	names              namespace
	isByType           bool
	prefixes           []string
	pattern            *regexp.Regexp
	checkpointInterval api.Cursor
}

// parseFilter accepts nil options.
func parseFilter(options *streams.ReadReq_Options_FilterOptions, names namespace) (filter eventFilter, err error) {
	if options == nil {
		return filter, nil
	}
	expression := cmp.Or(options.GetEventType(), options.GetStreamIdentifier())
	filter = eventFilter{
		names: names, isByType: options.GetEventType() != nil, prefixes: expression.GetPrefix(),
		checkpointInterval: api.Cursor(cmp.Or(options.GetMax(), defaultSearchWindow)) * api.Cursor(max(1, options.GetCheckpointIntervalMultiplier())),
	}
	switch pattern := expression.GetRegex(); {
	case (pattern == "") == (len(filter.prefixes) == 0):
		return filter, api.Errorf(api.CodeInvalidArgument, "a filter needs either prefixes or a regular expression")
	case len(pattern) > maxPatternBytes || len(filter.prefixes) > maxPrefixCount:
		return filter, api.Errorf(api.CodeInvalidArgument, "a filter is limited to %d prefixes or a regular expression of %d bytes", maxPrefixCount, maxPatternBytes)
	case pattern != "":
		if filter.pattern, err = regexp.Compile(pattern); err != nil {
			return filter, api.Errorf(api.CodeInvalidArgument, "filter %q must have RE2 syntax: %v", pattern, err)
		}
	}
	return filter, nil
}

func (f *eventFilter) isSet() bool { return f.pattern != nil || len(f.prefixes) > 0 }

func (f *eventFilter) excludesEvent(event api.Event) bool {
	if !f.isSet() {
		return false
	}
	text := formatType(&event)
	if !f.isByType {
		text = f.names.formatName(event.Stream)
	}
	if f.pattern != nil {
		return !f.pattern.MatchString(text)
	}
	return !slices.ContainsFunc(f.prefixes, func(prefix string) bool {
		// A prefix with a realm also applies if that is the connected realm.
		if stream, isQualified := strings.CutPrefix(prefix, realmMarker); isQualified && !f.isByType && strings.Contains(stream, "/") {
			return strings.HasPrefix(event.Stream, stream)
		}
		return strings.HasPrefix(text, prefix)
	})
}

// findStreamPrefix returns a prefix of every selected REALM/NAME, with which the store skips unrelated history.
func (f *eventFilter) findStreamPrefix() string {
	if f.isByType || len(f.prefixes) == 0 || slices.Contains(f.prefixes, "") {
		return ""
	}
	common := f.names.parseName(f.prefixes[0])
	for _, prefix := range f.prefixes[1:] {
		common = service.FindCommonPrefix(common, f.names.parseName(prefix))
	}
	return common
}
