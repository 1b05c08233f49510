package orchestrator

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"strconv"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// scanStreams yields the NAME of each stream of a kind that starts with namePrefix, in byte order.
func (q *query) scanStreams(kind model.Kind, realm, namePrefix, after string) entryScan {
	return func(yield func(listEntry, error) bool) {
		request := api.ListStreamsRequest{Prefix: kind.Stream(realm, namePrefix), After: kind.Stream(realm, after), Stale: true, ReadsEarlyResults: q.readsEarlyResults}
		for {
			page, err := q.config.Store.ListStreams(q.ctx, request)
			if err != nil {
				yield(listEntry{}, err)
				return
			}
			for _, info := range page.Streams {
				request.After = info.Stream
				if _, name := model.SplitStream(info.Stream); !yield(listEntry{name: name, token: name}, nil) {
					return
				}
			}
			if page.End {
				return
			}
		}
	}
}

// itemScan yields the wants, runs, taints or backfills of one realm in descending order of positions, which are its tokens.
type itemScan struct {
	*query
	kind  model.Kind
	realm string
	// before is the position of the last entry of the previous page, or 0.
	before api.Position
	yield  func(listEntry, error) bool
}

func (q *query) scanItems(kind model.Kind, visit func(itemScan) error) func(realm, after string) entryScan {
	return func(realm, after string) entryScan {
		return func(yield func(listEntry, error) bool) {
			before, err := strconv.ParseUint(cmp.Or(after, "0"), 10, 64)
			if err != nil {
				err = describeInvalidToken(after)
			} else {
				err = visit(itemScan{query: q, kind: kind, realm: realm, before: api.Position(before), yield: yield})
			}
			if err != nil && !errors.Is(err, errScanStopped) {
				yield(listEntry{}, err)
			}
		}
	}
}

// scanByEventType yields the items that have an event of eventType, which starts or seals their streams, latest first.
func (q *query) scanByEventType(kind model.Kind, eventType string) func(realm, after string) entryScan {
	return q.scanItems(kind, func(scan itemScan) error {
		return scan.visitEvents(eventType, model.PositionRange{}, func(event api.Event) error { return scan.yieldEvent(event, false) })
	})
}

// scanOpenItems yields the items that have not ended, newest first. Their streams start with createdType.
func (q *query) scanOpenItems(kind model.Kind, createdType string, listOpen func(*model.State) []model.Header) func(realm, after string) entryScan {
	return q.scanItems(kind, func(scan itemScan) error {
		if scan.realm == q.config.Realm {
			return scan.visitLocalOpenItems(listOpen)
		}
		return scan.visitMirroredOpenItems(createdType)
	})
}

// errScanStopped says that the consumer of an itemScan needs no further entry.
var errScanStopped = errors.New("the scan was stopped")

func (s itemScan) yieldEntry(entry listEntry, position api.Position) error {
	entry.token = strconv.FormatUint(uint64(position), 10)
	if !s.yield(entry, nil) {
		return errScanStopped
	}
	return nil
}

func (s itemScan) yieldEvent(event api.Event, isExcluded bool) error {
	_, id := model.SplitStream(event.Stream)
	isMalformed := event.Version > 0 && !event.Seal
	return s.yieldEntry(listEntry{name: id, event: &event, isExcluded: isExcluded || isMalformed}, event.Position)
}

func (s itemScan) visitLocalOpenItems(listOpen func(*model.State) []model.Header) error {
	var headers []model.Header
	err := s.withState(s.realm, func(state *model.State) { headers = listOpen(state) })
	headers = slices.DeleteFunc(headers, func(header model.Header) bool { return s.before > 0 && header.Position >= s.before })
	slices.SortFunc(headers, func(first, second model.Header) int { return cmp.Compare(second.Position, first.Position) })
	for index := 0; err == nil && index < len(headers); index++ {
		err = s.yieldEntry(listEntry{name: headers[index].ID}, headers[index].Position)
	}
	return err
}

// visitMirroredOpenItems reads the ranges that the realm last listed, and what follows them. Without a listing that is its whole log.
func (s itemScan) visitMirroredOpenItems(createdType string) error {
	listed, _, err := model.ReadLatest[model.OpenItemsListed](s.reader, model.OpenItemsStream(s.realm), model.TypeOpenItemsListed)
	if err != nil && !model.IsNotExported(err) {
		return err
	}
	for _, positions := range slices.Backward(append(listed.Ranges[s.kind], model.PositionRange{First: listed.Position + 1})) {
		if err := s.visitEvents(createdType, positions, func(event api.Event) error {
			hasEnded, err := s.reader.IsSealed(event.Stream)
			if err != nil {
				return err
			}
			return s.yieldEvent(event, hasEnded)
		}); err != nil {
			return err
		}
	}
	return nil
}

// visitEvents calls visit for the events of eventType within positions, latest first. A Last of 0 is no bound.
func (s itemScan) visitEvents(eventType string, positions model.PositionRange, visit func(api.Event) error) error {
	start, end, limit := s.getStartPosition(), s.before, api.Position(2*api.DefaultBuildListLimit)
	positions.First = max(positions.First, start)
	if positions.Last > 0 && (end == 0 || positions.Last < end) {
		end = positions.Last + 1
	}
	if end > 0 && end <= positions.First {
		return nil
	} else if end > 0 {
		limit = min(limit, end-positions.First)
	}
	startCursor, err := s.readStartCursor(start)
	if err != nil {
		return err
	}
	for page, err := range api.ReplayPages(s.ctx, s.config.Store, api.ReadEventsRequest{
		Realm: s.realm, After: api.Cursor(end), History: api.CurrentHistory, Backward: true, Stale: true, Limit: int(limit),
		Filter: api.Filter{Types: []string{eventType}, StreamPrefix: s.kind.Stream(s.realm, "")},
	}) {
		if err != nil {
			return model.IgnoreDeleted(err)
		}
		for _, event := range page.Events {
			if event.Position < positions.First {
				return nil
			}
			if err := visit(event); err != nil {
				return err
			}
		}
		// A page ends at the deleted prefix, and the next one would need the uplink.
		if page.Cursor <= startCursor {
			return nil
		}
	}
	return nil
}

// getStartPosition returns the result of Config.ReadListStart if it applies to the scan, and otherwise 0.
func (s itemScan) getStartPosition() api.Position {
	if s.realm != s.config.Realm || s.config.ReadListStart == nil {
		return 0
	}
	return s.config.ReadListStart()
}

// readStartCursor returns the cursor of the event at position, which differs from it after a restore. It returns 0 if position is 0 or has been deleted.
func (s itemScan) readStartCursor(position api.Position) (api.Cursor, error) {
	if position == 0 {
		return 0, nil
	}
	page, err := s.config.Store.ReadEvents(s.ctx, api.ReadEventsRequest{
		Realm: s.realm, After: api.Cursor(position + 1), History: api.CurrentHistory, Backward: true, Stale: true, Limit: 1,
	})
	if len(page.Events) == 0 {
		return 0, model.IgnoreDeleted(err)
	}
	return page.Events[0].Cursor, nil
}

func listHeaders[T interface{ ReadHeader() model.Header }](items map[string]T) []model.Header {
	headers := make([]model.Header, 0, len(items))
	for _, item := range items {
		headers = append(headers, item.ReadHeader())
	}
	return headers
}

// scanNames yields, in byte order, the names that listNames finds in the state of a realm.
func (q *query) scanNames(listNames func(*model.State) iter.Seq[string]) func(realm, after string) entryScan {
	return func(realm, after string) entryScan {
		return func(yield func(listEntry, error) bool) {
			var names []string
			if err := q.withState(realm, func(state *model.State) { names = slices.Sorted(listNames(state)) }); err != nil {
				yield(listEntry{}, err)
			}
			for _, name := range names {
				if name > after && !yield(listEntry{name: name, token: name}, nil) {
					return
				}
			}
		}
	}
}
