package importer

import (
	"context"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// maxCopySearchEvents bounds the events that checkShorterCopy reads.
const maxCopySearchEvents = 100_000

func hashContent(eventType string, data []byte) uint64 {
	return xxh3.HashSeed(data, xxh3.HashString(eventType))
}

// checkShorterCopy refuses a file whose first line after its parts is stored under the digest of a longer file,
// which no probe can find. OverlapSkip states that the file has grown, so that statement stands if the stream is unreadable.
func (s *digestSearch) checkShorterCopy(ctx context.Context, source string) error {
	if s.anchor == nil {
		return nil
	}
	firstSourceID := newSourceIDs(source, s.parts.findLastLine()).formatID(0)
	if answer, err := probeIDs(ctx, s.store, s.anchor.stream, firstSourceID); err != nil || isIDUsed(answer.Code) {
		return err
	}
	idSuffix := "-" + strconv.Itoa(s.anchor.eventIndex)
	request := api.ReadStreamRequest{Stream: s.anchor.stream, Backward: true, Limit: api.MaxPageEvents}
	for readCount := 0; readCount < maxCopySearchEvents; {
		page, err := s.store.ReadStream(ctx, request)
		if err != nil || len(page.Events) == 0 {
			break
		}
		for _, stored := range page.Events {
			hasIndex := strings.HasPrefix(stored.ID, digestIDPrefix) && strings.HasSuffix(stored.ID, idSuffix)
			if hasIndex && hashContent(stored.Type, stored.Data) == s.anchor.contentHash {
				return api.Errorf(api.CodeFailedPrecondition, "line %d equals that of another file which an earlier version imported without a source; "+
					"if this is a shorter copy of that file, its lines are stored; if the lines from there on are new events, "+
					"import only those, with --overlap %s --source NAME", s.anchor.lineNumber, OverlapAppend)
			}
		}
		lastVersion := page.Events[len(page.Events)-1].Version
		if lastVersion == 0 {
			break
		}
		readCount += len(page.Events)
		request.From = new(lastVersion - 1)
		request.History = page.History
	}
	return ctx.Err()
}
