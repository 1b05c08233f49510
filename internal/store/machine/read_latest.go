package machine

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/replay"
)

// maxConcurrentRanges bounds the ranges that one page of latest events reads at once.
const maxConcurrentRanges = 16

// ResolveLatestRequest validates request and resolves its Limit.
func ResolveLatestRequest(request *api.ReadLatestRequest) (err error) {
	request.Limit, err = api.ResolvePageLimit(request.Limit)
	return cmp.Or(validatePrefix("stream_prefix", request.StreamPrefix), validateRealmPatterns(&api.Filter{StreamPrefix: request.StreamPrefix}), err)
}

// streamRange is the streams of one realm or archive that have prefix, which starts with name.
type streamRange struct {
	name, prefix string
}

// ReadLatestWithin is api.LatestReader.ReadLatest without blocking, with maxBytes instead of api.MaxPageBytes.
// An archive is read only if StreamPrefix names it, and its events then have that name.
func (v *View) ReadLatestWithin(request api.ReadLatestRequest, maxBytes int) (page api.LatestPage, err error) {
	defer v.startRead().finishRead(&err)
	if err := ResolveLatestRequest(&request); err != nil {
		return page, err
	}
	if filter := (api.Filter{StreamPrefix: request.StreamPrefix}); !filter.HasRealmPatterns() {
		if err := v.checkPrefixExported(request.StreamPrefix); err != nil {
			return page, err
		}
	}
	ranges := v.listStreamRanges(&request)
	// The ranges so far tell how many more the page needs. Many small ones are read together, because each can wait for a peer.
	for readCount := 0; readCount < len(ranges); {
		missingCount := request.Limit - len(page.Events)
		if missingCount == 0 || maxBytes <= 0 {
			return page, nil
		}
		batchLength := min(1+readCount*missingCount/(len(page.Events)+1), 1+3*readCount, maxConcurrentRanges, len(ranges)-readCount)
		for _, result := range v.readRanges(ranges[readCount:][:batchLength], request, missingCount, max(1, maxBytes/batchLength)) {
			if result.err != nil {
				return api.LatestPage{}, result.err
			}
			takenCount := min(len(result.Events), request.Limit-len(page.Events))
			page.Events = appendEvents(page.Events, result.Events[:takenCount])
			if !result.End || takenCount < len(result.Events) {
				return page, nil
			}
			for index := range result.Events {
				maxBytes -= len(result.Events[index].Data) + len(result.Events[index].Metadata)
			}
		}
		readCount += batchLength
	}
	page.End = true
	return page, nil
}

// appendEvents takes over more if events is empty.
func appendEvents(events, more []api.Event) []api.Event {
	if len(events) == 0 {
		return more
	}
	return append(events, more...)
}

// listStreamRanges returns the disjoint ranges that request selects and is granted, in byte order.
func (v *View) listStreamRanges(request *api.ReadLatestRequest) (ranges []streamRange) {
	filter := api.Filter{StreamPrefix: request.StreamPrefix}
	for _, name := range v.listRealms(filter.LiteralPrefix()) {
		if !filter.SelectsRealm(name) {
			continue
		}
		prefix := cmp.Or(filter.ResolveFor(name).StreamPrefix, name+"/")
		if replay.Grants(request.Grants).AllowsAll(prefix) {
			ranges = append(ranges, streamRange{name, prefix})
			continue
		}
		for _, granted := range request.Grants {
			if strings.HasPrefix(granted, prefix) {
				ranges = append(ranges, streamRange{name, granted})
			}
		}
	}
	return slices.DeleteFunc(ranges, func(r streamRange) bool {
		return request.After > r.prefix && !strings.HasPrefix(request.After, r.prefix)
	})
}

type rangeResult struct {
	api.LatestPage
	err error
}

func (v *View) readRanges(ranges []streamRange, request api.ReadLatestRequest, maxEvents, maxBytes int) []rangeResult {
	results := make([]rangeResult, len(ranges))
	var reads sync.WaitGroup
	for index := range ranges {
		reads.Go(func() {
			results[index].LatestPage, results[index].err = v.readRangeLatest(ranges[index], &request, maxEvents, maxBytes)
		})
	}
	reads.Wait()
	return results
}

// readRangeLatest omits the streams of which a filtered copy may lack events.
func (v *View) readRangeLatest(selected streamRange, request *api.ReadLatestRequest, maxEvents, maxBytes int) (page api.LatestPage, _ error) {
	found, err := v.openSource(selected.name)
	if err != nil {
		return page, err
	}
	limit, err := found.resolveLimit(request.Stale)
	if limit == 0 {
		return api.LatestPage{End: true}, err
	}
	coverage, err := v.readCoverage(&found)
	if err != nil {
		return page, err
	}
	selection := indexedlog.LatestRequest{
		Prefix: replaceRealm(selected.prefix, found.name, found.realm), MaxEvents: maxEvents, MaxBytes: maxBytes, Limit: limit,
		ListsRemotePositions: v.state.format >= format.V3,
	}
	if strings.HasPrefix(request.After, selected.prefix) {
		selection.After = replaceRealm(request.After, found.name, found.realm)
	}
	for len(page.Events) == 0 && !page.End {
		if page, err = found.log.ReadLatest(selection); err != nil || len(page.Events) == 0 {
			return page, err
		}
		selection.After = page.Events[len(page.Events)-1].Stream
		page.Events = slices.DeleteFunc(page.Events, func(last api.Event) bool {
			refusal := coverage.CheckStream(last.Stream)
			if refusal != nil && api.CodeOf(refusal) != api.CodePermissionDenied {
				err = refusal
			}
			return refusal != nil
		})
		if err != nil {
			return api.LatestPage{}, err
		}
	}
	if _, err := checkTombstones(found.name, page.Events); err != nil {
		return api.LatestPage{}, err
	}
	lineage, err := v.loadReaderLineage(&found, limit)
	lineage.AssignHistories(page.Events)
	event.RestoreResent(page.Events)
	for index := range page.Events {
		page.Events[index].Stream = replaceRealm(page.Events[index].Stream, found.realm, found.name)
	}
	return page, err
}
