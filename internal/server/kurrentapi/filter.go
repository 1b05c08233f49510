package kurrentapi

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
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
	matchPattern       patternMatcher
	checkpointInterval api.Cursor
}

// parseFilter accepts nil options. It adds the memory of a regular expression to reservation.
func parseFilter(options *streams.ReadReq_Options_FilterOptions, names namespace, reservation *budget.Reservation) (filter eventFilter, err error) {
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
		filter.matchPattern, err = compilePattern(pattern, reservation)
	}
	return filter, err
}

func (f *eventFilter) isSet() bool { return f.matchPattern != nil || len(f.prefixes) > 0 }

// matchEvent requires isSet.
func (f *eventFilter) matchEvent(ctx context.Context, event *api.Event) (bool, error) {
	text := formatType(event)
	if !f.isByType {
		text = f.names.formatName(event.Stream)
	}
	if f.matchPattern != nil {
		return f.matchPattern(ctx, text)
	}
	return slices.ContainsFunc(f.prefixes, func(prefix string) bool {
		// A prefix with a realm also applies if that is the connected realm.
		if stream, isQualified := strings.CutPrefix(prefix, realmMarker); isQualified && !f.isByType && strings.Contains(stream, "/") {
			return strings.HasPrefix(event.Stream, stream) && !isMetadataStream(event.Stream)
		}
		return strings.HasPrefix(text, prefix)
	}), nil
}

// findStreamPrefix returns a prefix of every selected REALM/NAME, with which the store skips unrelated history.
func (f *eventFilter) findStreamPrefix() string {
	// The name of a metadata stream starts differently in the store.
	canMatchMetadata := func(prefix string) bool {
		return strings.HasPrefix(metadataMarker, prefix) || strings.HasPrefix(prefix, metadataMarker)
	}
	if f.isByType || len(f.prefixes) == 0 || slices.ContainsFunc(f.prefixes, canMatchMetadata) {
		return ""
	}
	common := f.names.parseName(f.prefixes[0])
	for _, prefix := range f.prefixes[1:] {
		common = service.FindCommonPrefix(common, f.names.parseName(prefix))
	}
	return common
}
