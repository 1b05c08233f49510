package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// Overlap says what the first lines of a file are if they equal a whole file that is stored under digest IDs.
// Those IDs do not name their source. The empty value skips the lines if they are the whole file, and otherwise refuses it.
type Overlap string

// Values of Overlap.
const (
	// OverlapSkip treats them as the stored events, because the file has grown.
	OverlapSkip Overlap = "skip"
	// OverlapAppend treats them as new events, because it is another file. If they are the whole file, that also
	// needs a source from the user, because the command may be the retry of one that stored them.
	OverlapAppend Overlap = "append"
)

const digestIDPrefix = "import-"

// maxProbeEvents keeps a probe within the size of a batch.
const maxProbeEvents = 5_000

// filePrefix is the part of a file that ends with one line.
type filePrefix struct {
	lineNumber, eventIndex int
	stream                 string
	hasOwnID               bool
	// digest covers the events up to that line.
	digest [16]byte
	// contentHash is the hashContent of that line.
	contentHash uint64
}

func (p *filePrefix) formatID(eventIndex int) string {
	return digestIDPrefix + hex.EncodeToString(p.digest[:]) + "-" + strconv.Itoa(eventIndex)
}

// digestPart is a range of lines whose IDs come from the digest of last.
type digestPart struct {
	firstLine int
	last      filePrefix
}

// digestParts are consecutive, and start with the first event of a file.
type digestParts []digestPart

func (p digestParts) findLastLine() int {
	if len(p) == 0 {
		return 0
	}
	return p[len(p)-1].last.lineNumber
}

func (p digestParts) containsLine(lineNumber int) bool {
	return len(p) > 0 && p[0].firstLine <= lineNumber && lineNumber <= p.findLastLine()
}

// newAssigner returns a pass.selectRecord that selects the lines of p, and gives them their digest IDs.
func (p digestParts) newAssigner() func(*record) bool {
	eventIndex := -1
	return func(line *record) bool {
		eventIndex++
		if len(p) > 0 && eventIndex > p[0].last.eventIndex {
			p = p[1:]
		}
		if len(p) > 0 && line.event.ID == "" {
			line.event.ID = p[0].last.formatID(eventIndex)
		}
		return len(p) > 0
	}
}

// newDigestOptions returns the options with which a file gives the events that its digest covered.
func newDigestOptions(options *Options) *Options {
	verbatim := *options
	verbatim.Verbatim = true
	verbatim.CSV = CSVOptions{Delimiter: options.CSV.Delimiter, NumberColumns: options.CSV.NumberColumns}
	verbatim.SkipLines = nil
	// The first pass refuses an invalid line that is not skipped.
	verbatim.endsAtInvalidLine = true
	return &verbatim
}

// digestSearch finds the prefixes of a file that versions without Options.Source have imported, so that they are not
// stored again. Those named a line by its index and a digest of the whole file, at the length of its first import.
//
// They stored the anchor, the first line under a new digest, before any later line. So a prefix was imported if the
// anchor is stored under its digest. The search then continues with the anchor of the remaining lines.
type digestSearch struct {
	store               Store
	firstAnchor, anchor *filePrefix
	unexamined          []filePrefix
	parts               digestParts
}

var errNoDigestIDs = errors.New("the file has no lines with digest IDs")

// findDigestParts returns the lines of input that keep their digest IDs.
func findDigestParts(ctx context.Context, store Store, input io.Reader, options *Options) (digestParts, error) {
	if options.Overlap == OverlapAppend && options.Source != "" && !options.IsSourceFileName {
		return nil, nil
	}
	search := digestSearch{store: store}
	digest := sha256.New()
	var buffer []byte
	whole := digestPart{last: filePrefix{eventIndex: -1}}
	hasSeenAnchor := false
	err := readRecords(input, newDigestOptions(options), func(line *record, _ bool) error {
		digested := line.event
		if digested.ID == "" {
			digested.ID = digestIDPrefix + strconv.Itoa(whole.last.eventIndex+1)
		}
		buffer = event.EncodeAppends(buffer[:0], []api.StreamAppend{{Stream: line.stream, Events: []api.NewEvent{digested}}})
		digest.Write(buffer)
		whole.firstLine = cmp.Or(whole.firstLine, line.lineNumber)
		whole.last = filePrefix{
			lineNumber: line.lineNumber, eventIndex: whole.last.eventIndex + 1, stream: line.stream,
			hasOwnID: line.event.ID != "", digest: [16]byte(digest.Sum(buffer[:0])),
			contentHash: hashContent(line.event.Type, line.event.Data),
		}
		if line.event.ID == "" && !hasSeenAnchor {
			hasSeenAnchor = true
			if err := checkFirstAnchor(ctx, store, *line, options.Source); err != nil {
				return err
			}
		}
		return search.addPrefix(ctx, whole.last)
	})
	if err == nil {
		err = search.examinePrefixes(ctx)
	}
	if err == nil && options.Overlap == OverlapSkip {
		err = search.checkShorterCopy(ctx, options.Source)
	}
	if errors.Is(err, errNoDigestIDs) || err == nil && len(search.parts) == 0 {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	search.parts[0].firstLine = whole.firstLine
	return search.selectParts(ctx, whole, options.Overlap)
}

// checkFirstAnchor returns errNoDigestIDs if the stream of anchor is empty, or has anchor under its source ID.
func checkFirstAnchor(ctx context.Context, store Store, anchor record, source string) error {
	anchor.event.ID = newSourceIDs(source, 0).formatID(0)
	_, _, err := probeRecords(ctx, store, []record{anchor})
	switch code := api.CodeOf(err); {
	case err == nil || code == api.CodeEventIDExpired:
		return errNoDigestIDs
	case code == api.CodeWrongExpectedVersion:
		if version := api.AsError(err, code).CurrentVersion; version != nil && *version == api.NoStream {
			return errNoDigestIDs
		}
	case code != api.CodeEventIDConflict && code != api.CodeStreamSealed:
		return fmt.Errorf("stopped at line %d: %w", anchor.lineNumber, err)
	}
	return nil
}

func (s *digestSearch) addPrefix(ctx context.Context, prefix filePrefix) error {
	s.unexamined = append(s.unexamined, prefix)
	if len(s.unexamined) < maxProbeEvents {
		return ctx.Err()
	}
	return s.examinePrefixes(ctx)
}

func (s *digestSearch) examinePrefixes(ctx context.Context) error {
	candidates := s.unexamined
	s.unexamined = s.unexamined[:0]
	for ; len(candidates) > 0; candidates = candidates[1:] {
		if s.anchor == nil && candidates[0].hasOwnID {
			continue
		}
		s.anchor = cmp.Or(s.anchor, new(candidates[0]))
		s.firstAnchor = cmp.Or(s.firstAnchor, s.anchor)
		if isStored, err := s.probeAnchor(ctx, s.anchor, candidates...); !isStored {
			return err
		}
		// The binary search ends with the shortest imported prefix at candidates[0].
		for count := len(candidates); count > 1; {
			switch isStored, err := s.probeAnchor(ctx, s.anchor, candidates[:count/2]...); {
			case err != nil:
				return err
			case isStored:
				count /= 2
			default:
				candidates = candidates[count/2:]
				count -= count / 2
			}
		}
		s.parts = append(s.parts, digestPart{firstLine: s.anchor.lineNumber, last: candidates[0]})
		s.anchor = nil
	}
	return nil
}

// probeAnchor reports whether anchor is stored under the digest of any of candidates.
func (s *digestSearch) probeAnchor(ctx context.Context, anchor *filePrefix, candidates ...filePrefix) (bool, error) {
	ids := make([]string, len(candidates))
	for index := range candidates {
		ids[index] = candidates[index].formatID(anchor.eventIndex)
	}
	answer, err := probeIDs(ctx, s.store, anchor.stream, ids...)
	if err != nil {
		return false, fmt.Errorf("stopped at line %d: %w", anchor.lineNumber, err)
	}
	return isIDUsed(answer.Code), nil
}

func (s *digestSearch) selectParts(ctx context.Context, whole digestPart, overlap Overlap) (digestParts, error) {
	// With OverlapAppend, the whole file was imported although it starts with another import.
	switch wasOnePart, err := s.probeAnchor(ctx, s.firstAnchor, whole.last); {
	case err != nil || wasOnePart:
		return digestParts{whole}, err
	case overlap == OverlapSkip || s.parts.findLastLine() == whole.last.lineNumber:
		return s.parts, nil
	case overlap == OverlapAppend:
		return nil, nil
	}
	return nil, api.Errorf(api.CodeFailedPrecondition, "lines 1 to %d equal a file that an earlier version imported without a source; "+
		"pass --overlap %s if that file has grown, or --overlap %s if they are new events", s.parts.findLastLine(), OverlapSkip, OverlapAppend)
}
