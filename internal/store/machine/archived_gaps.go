package machine

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
)

// gapError is an archiveError with api.CodeEventsLost.
type gapError struct{ refusal *api.Error }

func (e gapError) Error() string        { return e.refusal.Message }
func (e gapError) Is(target error) bool { return target == ErrMirrorBehind }
func (e gapError) Unwrap() error        { return e.refusal }

func newGapError(gap api.Gap) gapError {
	refusal := api.Errorf(api.CodeEventsLost, "cannot read positions %d to %d of %s from the archive: %s", gap.First, gap.Last, gap.Log, event.LostMessage)
	refusal.Gap = &gap
	return gapError{refusal: refusal}
}

// gapMessagePattern matches the message of newGapError. Only that text crosses a link.
var gapMessagePattern = regexp.MustCompile(`cannot read positions (\d+) to (\d+) of \S+ from the archive: ` + event.LostMessage)

// parseGapError returns the positions of the gap that another realm has reported with err.
func parseGapError(err error) (_ eventlog.Range, isGap bool) {
	match := gapMessagePattern.FindStringSubmatch(err.Error())
	if match == nil {
		return eventlog.Range{}, false
	}
	first, firstErr := strconv.ParseUint(match[1], 10, 64)
	last, lastErr := strconv.ParseUint(match[2], 10, 64)
	return eventlog.Range{First: api.Position(first), Last: api.Position(last)}, firstErr == nil && lastErr == nil
}

// findGap returns the gap that has caused err, or nil.
func findGap(err error) *api.Gap {
	if lost, isGap := errors.AsType[gapError](err); isGap {
		return lost.refusal.Gap
	}
	return nil
}

// describeGap names the log with the given Log.PeerName as readers do.
func (v *View) describeGap(logName string, gap archive.Gap) api.Gap {
	if index := v.state.findLogName(logName); index >= 0 {
		logName = v.state.histories[index].Name
	}
	return api.Gap{Log: logName, First: gap.After.Position + 1, Last: gap.End.Position}
}

// ListGaps returns the committed gaps of all logs.
func (v *View) ListGaps() (gaps []api.Gap) {
	for _, log := range v.state.archive.logs {
		for _, gap := range log.Gaps {
			gaps = append(gaps, v.describeGap(log.Name, gap))
		}
	}
	return gaps
}

// addResumeCursor completes *err if a gap has stopped the forward replay request.
func (v *View) addResumeCursor(request *api.ReadEventsRequest, err *error) {
	lost, isGap := errors.AsType[gapError](*err)
	if !isGap || request.Backward {
		return
	}
	gap := *lost.refusal.Gap
	gap.ResumeAfter = api.Cursor(gap.Last)
	if request.Realm == "" {
		var findErr error
		if gap.ResumeAfter, findErr = v.findMergedCursorAfter(gap); findErr != nil {
			*err = findErr
			return
		}
	}
	resumable := newGapError(gap)
	resumable.refusal.Message = lost.refusal.Message
	if resumable.refusal.RewoundToken = v.findTokenAfter(request, gap); resumable.refusal.RewoundToken != "" {
		resumable.refusal.Message += fmt.Sprintf("; the replay continues with token %s", resumable.refusal.RewoundToken)
	} else {
		resumable.refusal.Message += fmt.Sprintf("; the replay continues after %d, in history %s", gap.ResumeAfter, api.CurrentHistory)
	}
	*err = resumable
}

// findTokenAfter returns the token with which the merged replay request passes gap and no event of another origin.
// It is empty for another replay, and for a gap of the merged order or of an archive, which no point can name.
func (v *View) findTokenAfter(request *api.ReadEventsRequest, gap api.Gap) api.Token {
	token, err := history.DecodeAnyToken(request.Token)
	index := v.state.findHistory(gap.Log)
	if err != nil || request.Realm != "" || v.priorityRules != nil || gap.Log == MergeLogName || index >= 0 && v.state.histories[index].IsArchive() {
		return ""
	}
	if token.IsBare {
		token = history.Token{History: token.History, Cursor: token.Cursor, Offset: token.Offset, IsCompact: true}
	} else if request.Token == "" {
		token = history.Token{History: request.History, Cursor: request.After, IsCompact: request.After > 0}
	}
	token.AdvanceTo(history.Point{Realm: gap.Log, History: api.CurrentHistory, Position: gap.Last})
	return token.Encode()
}

// findMergedCursorAfter returns the first cursor after which a merged replay needs no position of gap.
func (v *View) findMergedCursorAfter(gap api.Gap) (api.Cursor, error) {
	order := v.newOrder()
	var index api.Cursor
	var err error
	if gap.Log != MergeLogName {
		index, err = v.findMergedIndex(order, gap.Log, gap.Last)
	}
	if lost, isGap := errors.AsType[gapError](err); isGap {
		gap = *lost.refusal.Gap
	}
	if gap.Log == MergeLogName {
		index, err = order.FindEndOfLostRecords(gap.Last)
	}
	if err != nil {
		return 0, err
	}
	cursors, err := v.loadMergedCursors()
	if err != nil {
		return 0, err
	}
	return cursors.current().encodeIndex(index), nil
}

// DeletedPrefix is a part of an origin's log that no linked realm supplies. If it ends after the watermark,
// as after a restore of this realm without its archive, the mirror can continue only with a gap.
type DeletedPrefix struct {
	Origin string
	// End is a block boundary, and Lineage that of the origin's log.
	End     event.Mark
	Lineage Lineage
}

// mirrorSkip moves the watermark of a mirror to the end of a gap.
type mirrorSkip struct {
	watermark Watermark
	// archived has the catalog that ends with the gap.
	archived ArchivedLog
}

// FindSkippedGap returns the gap with which the mirror continues after prefix. It starts after the watermark.
// The result is false if the mirror needs no gap, or if the origin has another history.
func (v *View) FindSkippedGap(prefix DeletedPrefix) (_ api.Gap, isNeeded bool, _ error) {
	gap, isNeeded, err := v.findSkippedGap(prefix)
	return api.Gap{Log: prefix.Origin, First: gap.After.Position + 1, Last: gap.End.Position}, isNeeded, err
}

func (v *View) findSkippedGap(prefix DeletedPrefix) (gap archive.Gap, isNeeded bool, err error) {
	defer v.startRead().finishRead(&err)
	gap.End = prefix.End
	history, err := v.findCurrentHistory(prefix.Origin)
	if err != nil || history.Watermark.Position >= prefix.End.Position || history.Fork != "" || history.HasPendingFence() {
		return gap, false, err
	}
	end := history.Watermark.Position
	if end == 0 {
		return gap, true, nil
	}
	found, err := v.openCaughtUpHistory(history)
	if err != nil {
		return gap, false, err
	}
	lineage, err := loadLineage(found.log, prefix.Origin, end)
	gap.After = history.Watermark
	return gap, err == nil && slices.Equal(lineage, prefix.Lineage.truncateAt(end)), err
}

// truncateAt returns the incarnations with events up to position end.
func (l Lineage) truncateAt(end api.Position) Lineage {
	return slices.DeleteFunc(slices.Clone(l), func(incarnation Incarnation) bool { return incarnation.Parent.Position >= end })
}

// PlanMirrorSkip archives the mirror up to the gap of FindSkippedGap, and returns the command that commits that gap, or nil.
// The realm must have recorded the last upload of writer.
func (v *View) PlanMirrorSkip(ctx context.Context, writer *archive.Writer, age time.Duration, prefix DeletedPrefix) ([]byte, error) {
	gap, isNeeded, err := v.findSkippedGap(prefix)
	if !isNeeded {
		return nil, err
	}
	_, snapshot, _, err := v.buildArchiveSnapshot(age)
	if err != nil {
		return nil, err
	}
	origin, _ := v.Origin(prefix.Origin)
	origin.Realm = prefix.Origin
	recorded := v.ArchivedLog(origin.LogName())
	skip := mirrorSkip{
		watermark: Watermark{Origin: prefix.Origin, Generation: origin.Generation, Previous: origin.Watermark, Mark: gap.End},
		archived:  ArchivedLog{Name: recorded.Name, Mark: gap.End, Lineage: prefix.Lineage.truncateAt(gap.End.Position)},
	}
	skip.archived.Gaps = append(slices.Clip(recorded.Gaps), gap)
	if skip.archived.Catalog, err = writer.AppendGap(ctx, snapshot, recorded.Name, gap); err != nil {
		return nil, err
	}
	return skip.encode(v.state.archive.identity), nil
}

func (s mirrorSkip) encode(identity archive.Identity) []byte {
	buffer := appendOriginHeader([]byte{commandMirrorSkip}, s.watermark.Origin, s.watermark.Generation)
	buffer = event.AppendMark(buffer, s.watermark.Previous)
	return uploadedState{logs: []ArchivedLog{s.archived}, identity: identity}.appendWithIdentity(buffer)
}

// applyMirrorSkip releases the whole mirror, so that each node continues its copy after the gap.
func (b *batch) applyMirrorSkip(reader *bincodec.Reader) {
	watermark := Watermark{Origin: reader.Text(), Generation: reader.Uvarint(), Previous: event.ReadMark(reader)}
	uploaded := readUploadedState(reader)
	uploaded.readIdentity(reader)
	current := &b.state.archive
	if len(uploaded.logs) != 1 || uploaded.identity.ID != current.identity.ID {
		return
	}
	history, _ := b.editHistory(watermark.Origin, watermark.Generation)
	if history == nil || history.Watermark != watermark.Previous || history.Fork != "" {
		return
	}
	archived := uploaded.logs[0]
	watermark.Mark = archived.Mark
	watermark.Epoch = history.Placement.Epoch
	b.applyWatermarks([]Watermark{watermark})
	history.Placement = history.Placement.Release(archived.Mark)
	current.logs = slices.Clone(current.logs)
	if index := slices.IndexFunc(current.logs, func(log ArchivedLog) bool { return log.Name == archived.Name }); index >= 0 {
		current.logs[index] = archived
	} else {
		current.logs = append(current.logs, archived)
	}
}
