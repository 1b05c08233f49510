package load

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
)

// Origin generates the committed events of a realm that has no nodes, and keeps their digests.
// It needs four bytes per stream. It is not safe for concurrent use.
type Origin struct {
	realm        string
	generator    *generator
	nextVersions []uint32
	usedRowCount int64
	// prefixes has mergedPrefixes as they apply to realm, and totals is parallel to it.
	prefixes []string
	totals   []digest
}

// NewOrigin returns an Origin whose events differ from those of every other realm and seed.
func NewOrigin(realm string, description Workload) *Origin {
	origin := &Origin{realm: realm, generator: newGenerator(description, xxh3.HashString(realm)), totals: make([]digest, len(mergedPrefixes))}
	if description.keepsCorpusStreams() {
		description.StreamCount = description.Corpus.streamCount
	}
	origin.nextVersions = make([]uint32, description.StreamCount)
	for _, prefix := range mergedPrefixes {
		origin.prefixes = append(origin.prefixes, new(api.Filter{StreamPrefix: prefix}).ResolveFor(realm).StreamPrefix)
	}
	return origin
}

// GenerateEvent returns the event at position, without Time and EndsAppend.
func (o *Origin) GenerateEvent(position api.Position, measuredAt time.Time) api.Event {
	var recorded *corpusRow
	streamIndex := o.generator.drawStreamIndex()
	if corpus := o.generator.Corpus; corpus != nil {
		recorded = &corpus.rows[o.usedRowCount%corpus.Len()]
		o.usedRowCount++
	}
	if o.generator.keepsCorpusStreams() {
		streamIndex = recorded.streamIndex
	}
	event := api.Event{
		NewEvent: o.generator.generateEvent(recorded, streamIndex, measuredAt),
		Stream:   o.realm + "/" + workload.FormatSensorName(streamIndex),
		Version:  api.Version(o.nextVersions[streamIndex]),
		Position: position,
	}
	o.nextVersions[streamIndex]++
	eventDigest := computeEventDigest(streamIndex, event.Version, position, &event.NewEvent)
	for index, prefix := range o.prefixes {
		if strings.HasPrefix(event.Stream, prefix) {
			o.totals[index].add(eventDigest)
		}
	}
	return event
}

// ListMergedDigests returns what a MergedChecker computes for the events so far.
func (o *Origin) ListMergedDigests() MergedDigests {
	digests := MergedDigests{}
	for index, prefix := range mergedPrefixes {
		var total MergedDigest
		total.addRealm(o.realm, o.totals[index])
		digests[prefix] = total
	}
	return digests
}

// VerifyReplay compares the events so far with their replay by store, and returns their count.
func (o *Origin) VerifyReplay(ctx context.Context, store api.Store) (uint64, error) {
	checker := NewMergedChecker("", api.ReadEventsRequest{Realm: o.realm, Limit: api.MaxPageEvents, ReuseBuffers: true})
	err := checker.ReadPages(ctx, store, nil)
	if err == nil {
		err = checker.Digest().Compare(o.ListMergedDigests()[""].String())
	}
	if err != nil {
		return 0, fmt.Errorf("verify %s: %w", o.realm, err)
	}
	return checker.Digest().Count, nil
}
