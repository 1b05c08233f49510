package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
)

const (
	// maxProbeEvents keeps a probe within the size of a batch.
	maxProbeEvents    = 5_000
	impossibleVersion = 1 << 52
	probeEventType    = "ImportProbe"
)

// Overlap says what the first lines of a file are if they equal a whole file that
// was imported earlier. Without IDs, their content does not determine that.
type Overlap string

// Values of Overlap. The empty value refuses such a file.
const (
	// OverlapSkip treats them as the stored events, because the file has grown.
	OverlapSkip Overlap = "skip"
	// OverlapAppend treats them as new events, because it is another file.
	OverlapAppend Overlap = "append"
	// OverlapExtend is OverlapSkip for a file whose other lines are new events, even if a longer import has equal ones.
	OverlapExtend Overlap = "extend"
)

func (o Overlap) isGrowing() bool { return o == OverlapSkip || o == OverlapExtend }

// filePrefix is the part of a file that ends with one line.
type filePrefix struct {
	lineNumber, eventIndex int
	stream                 string
	hasDerivedID           bool
	// contentHash is the hashContent of the line.
	contentHash uint64
	// idPrefix starts the derived IDs of a file that ends there.
	idPrefix string
	// streamVersion is set for an anchor: the version of stream at the first probe that did not find it, or a handle for that.
	streamVersion *api.Version
}

// overlapSearch finds the prefixes of a file that were imported as whole files.
//
// The anchor of an import is its first line with a newly derived ID, and is stored before
// any later line. So a prefix was imported if the anchor is stored under that
// prefix's ID. The search then continues with the anchor of the remaining lines.
//
// Another import of the same file, at another length, may run concurrently. If its anchor precedes streamVersion,
// the search finds it, because it then reads on to the end of the file. Otherwise that version refuses the new anchor.
type overlapSearch struct {
	store               Appender
	firstAnchor, anchor *filePrefix
	unexamined          []filePrefix
	imported            []filePrefix
	wholeFile           filePrefix
}

// addPrefix must be called for each line in order, from the first one without an ID.
func (o *overlapSearch) addPrefix(ctx context.Context, prefix filePrefix) error {
	o.wholeFile, o.unexamined = prefix, append(o.unexamined, prefix)
	if len(o.unexamined) < maxProbeEvents {
		return nil
	}
	return o.examinePrefixes(ctx)
}

// findAnchorVersion returns the streamVersion of the anchor that no earlier import has stored, or nil.
func (o *overlapSearch) findAnchorVersion() *api.Version {
	if o.anchor == nil {
		return nil
	}
	return o.anchor.streamVersion
}

// newSearchReader ends input at the first io.EOF that follows the probe for the streamVersion of the new anchor.
func (o *overlapSearch) newSearchReader(ctx context.Context, input io.Reader) io.Reader {
	hasEnded := false
	return readerFunc(func(buffer []byte) (int, error) {
		for !hasEnded {
			version := o.findAnchorVersion()
			if count, err := input.Read(buffer); count > 0 || !errors.Is(err, io.EOF) {
				return count, err
			}
			if err := o.examinePrefixes(ctx); err != nil {
				return 0, err
			}
			hasEnded = o.findAnchorVersion() == version
		}
		return 0, io.EOF
	})
}

func (o *overlapSearch) examinePrefixes(ctx context.Context) error {
	candidates := o.unexamined
	o.unexamined = o.unexamined[:0]
	for ; len(candidates) > 0; candidates = candidates[1:] {
		if o.anchor == nil && !candidates[0].hasDerivedID {
			continue
		}
		o.anchor = cmp.Or(o.anchor, new(candidates[0]))
		o.firstAnchor = cmp.Or(o.firstAnchor, o.anchor)
		index, err := o.findFirstImported(ctx, candidates)
		if index < 0 || err != nil {
			return err
		}
		o.imported, o.anchor, candidates = append(o.imported, candidates[index]), nil, candidates[index:]
	}
	return nil
}

// findFirstImported returns an index in candidates, or -1.
func (o *overlapSearch) findFirstImported(ctx context.Context, candidates []filePrefix) (int, error) {
	if isStored, err := o.probeAnchor(ctx, o.anchor, candidates...); !isStored {
		return -1, err
	}
	first, end := 0, len(candidates)
	for end-first > 1 {
		middle := (first + end) / 2
		switch isStored, err := o.probeAnchor(ctx, o.anchor, candidates[first:middle]...); {
		case err != nil:
			return -1, err
		case isStored:
			end = middle
		default:
			first = middle
		}
	}
	return first, nil
}

// probeAnchor reports whether anchor is stored under the ID of any of candidates.
func (o *overlapSearch) probeAnchor(ctx context.Context, anchor *filePrefix, candidates ...filePrefix) (isStored bool, _ error) {
	ids := make([]string, len(candidates))
	for index, candidate := range candidates {
		ids[index] = candidate.idPrefix + strconv.Itoa(anchor.eventIndex)
	}
	expectedVersion := api.Version(impossibleVersion)
	if anchor.streamVersion == nil {
		expectedVersion = api.ProbeVersion // A node keeps few handles, so only the first probe asks for one.
	}
	code, version, err := probeIDs(ctx, o.store, anchor.stream, expectedVersion, ids...)
	anchor.streamVersion = cmp.Or(anchor.streamVersion, version)
	if err != nil {
		return false, fmt.Errorf("stopped at line %d: %w", anchor.lineNumber, err)
	}
	return code != api.CodeWrongExpectedVersion && code != api.CodeStreamSealed, nil
}

// probeCodes are the refusals that answer a probe.
var probeCodes = []api.Code{api.CodeEventIDConflict, api.CodeEventIDExpired, api.CodeWrongExpectedVersion, api.CodeStreamSealed}

// probeIDs returns the code, which is empty for a duplicate, with which the store answers ids in stream. The store checks IDs
// before the expected version, so an append with an impossible expectedVersion tells that, writes nothing and needs no read grant.
// The version of stream is nil unless the code is api.CodeWrongExpectedVersion.
func probeIDs(ctx context.Context, store Appender, stream string, expectedVersion api.Version, ids ...string) (code api.Code, version *api.Version, err error) {
	probe := api.StreamAppend{Stream: stream, ExpectedVersion: expectedVersion, Events: make([]api.NewEvent, len(ids))}
	for index, id := range ids {
		probe.Events[index] = api.NewEvent{ID: id, Type: probeEventType}
	}
	_, err = store.Append(ctx, probe)
	code = api.CodeOf(err)
	if slices.Contains(probeCodes, code) {
		version, err = api.AsError(err, code).CurrentVersion, nil
	}
	return code, version, err
}

// maxAnchorRetries bounds the appends of an anchor after skipUnrelatedEvents.
const maxAnchorRetries = 20

// skipUnrelatedEvents advances the expected version of anchor to the end of its stream, which is much faster than
// another search. It returns false if one of those events may be the same line under the ID of another import, or cannot be read.
func skipUnrelatedEvents(ctx context.Context, store Appender, anchor *record) bool {
	if anchor.expectedVersion.IsHandle() {
		return false
	}
	suffix := "-" + strings.TrimPrefix(anchor.event.ID, anchor.idPrefix)
	for lastVersion := api.StreamEnd; *anchor.expectedVersion < lastVersion; {
		page, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: anchor.stream, From: new(*anchor.expectedVersion + 1), Limit: api.MaxPageEvents})
		if err != nil || slices.ContainsFunc(page.Events, func(event api.Event) bool {
			return strings.HasPrefix(event.ID, derivedIDPrefix) && strings.HasSuffix(event.ID, suffix)
		}) {
			return false
		}
		if len(page.Events) == 0 {
			break // A mirror is behind, so the next append is refused again.
		}
		anchor.expectedVersion, lastVersion = new(page.Events[len(page.Events)-1].Version), min(lastVersion, page.LastVersion)
	}
	return true
}

// selectParts returns the prefixes that supply derived IDs, shortest first. The last is the whole file.
func (o *overlapSearch) selectParts(ctx context.Context, overlap Overlap) ([]filePrefix, error) {
	if err := o.examinePrefixes(ctx); err != nil {
		return nil, err
	}
	onePart, parts := []filePrefix{o.wholeFile}, slices.Compact(append(slices.Clone(o.imported), o.wholeFile))
	if len(parts) == 1 {
		return onePart, nil
	}
	// A repeated import keeps the decision of the first one.
	switch wasOnePart, err := o.probeAnchor(ctx, o.firstAnchor, o.wholeFile); {
	case err != nil || wasOnePart:
		return onePart, err
	case overlap.isGrowing() || slices.Contains(o.imported, o.wholeFile):
		return parts, nil
	case overlap == OverlapAppend:
		return onePart, nil
	}
	return nil, api.Errorf(api.CodeFailedPrecondition, "lines 1 to %d equal a file that was imported earlier, and lack IDs; "+
		"pass --overlap %s if that file has grown, or --overlap %s if they are new events", parts[len(parts)-2].lineNumber, OverlapSkip, OverlapAppend)
}
