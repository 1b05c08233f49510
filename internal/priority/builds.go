package priority

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// An origin has a chain for each of two classes, so that neither delays the other: its priority streams, and the
// build streams that show the results of wants. A chain is named by a key: the origin, or BuildKey of it.

const buildKeySuffix = "/build"

// resultKinds are the kinds of build streams that the state of a want or a partition depends on.
var resultKinds = []string{"backfill", "consumer", "job", "output", "partition", "schedule", "scheduler", "stale", "taint", "want", "worker"}

// BuildKey returns the key of the chain of the build streams of origin.
func BuildKey(origin string) string { return origin + buildKeySuffix }

// ExtractOrigin returns the origin of a key.
func ExtractOrigin(key string) string { return strings.TrimSuffix(key, buildKeySuffix) }

// ListBuildPrefixes returns the prefixes of the chain BuildKey(origin).
func ListBuildPrefixes(origin string) (prefixes Prefixes) {
	for _, kind := range resultKinds {
		prefixes = append(prefixes, BuildKey(origin)+"/"+kind+"/")
	}
	return prefixes
}

// areOfBuilds reports whether p is a result of ListBuildPrefixes. Rules cannot have such a prefix.
func (p Prefixes) areOfBuilds() bool { return len(p) > 0 && IsReserved(p[0]) }

// selectsEvent is Selects that also omits the lease clock, which has an event per heartbeat, and large outputs.
func (p Prefixes) selectsEvent(stored *api.Event) bool {
	_, name := api.SplitStream(stored.Stream)
	isLargeOutput := strings.HasPrefix(name, "build/output/") && (stored.Version > 0 || len(stored.Data) > api.MaxEarlyOutputBytes)
	return p.Selects(stored.Stream) && !isLargeOutput && name != "build/scheduler/clock"
}

// isInvalidation reports whether stored can outdate an instance: a taint, a late event or a changed job of the origin.
// The receiving realm's scheduler reads only the mirror, and would still build on that instance.
func isInvalidation(stored *api.Event) bool {
	_, name := api.SplitStream(stored.Stream)
	isChangedJob := strings.HasPrefix(name, "build/job/") && !strings.HasPrefix(name, "build/job/@") && stored.Version > 0
	return isChangedJob || name == "build/scheduler/invalidations" || strings.HasPrefix(name, "build/taint/") || strings.HasPrefix(name, "build/stale/")
}

// CutAtInvalidation returns the part of a chain that precedes the append of its first invalidation above watermark.
// So no result overtakes one. The part only grows with the watermark.
func (c Chain) CutAtInvalidation(watermark api.Position) Chain {
	index := slices.IndexFunc(c.batches, func(batch *Batch) bool { return batch.lastInvalidation > watermark })
	if index < 0 {
		return c
	}
	whole := c.batches[index]
	events := whole.readEvents(c.history)
	count := slices.IndexFunc(events, func(stored api.Event) bool { return stored.Position > watermark && isInvalidation(&stored) })
	// The events of one append have one commit time.
	for commitTime := events[count].Time; count > 0 && events[count-1].Time.Equal(commitTime); {
		count--
	}
	part := &Batch{Key: whole.Key, After: whole.After, Last: whole.After, Encoded: whole.Encoded, streams: map[string]Span{}, types: map[string]bool{}}
	for index := range count {
		_ = part.indexEvent(&events[index]) // DecodeBatch has validated the events.
	}
	c.batches = append(slices.Clone(c.batches[:index]), part)
	return c
}

// ListStreams returns the last version of each stream of the chain that has prefix.
func (c Chain) ListStreams(prefix string) map[string]api.StreamInfo {
	streams := map[string]api.StreamInfo{}
	for _, batch := range c.batches {
		for stream, span := range batch.streams {
			if strings.HasPrefix(stream, prefix) {
				streams[stream] = api.StreamInfo{Stream: stream, LastVersion: span.Last, Sealed: span.IsSealed}
			}
		}
	}
	return streams
}
