package traffic

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/checker"
)

// consumerState is what the operator of a named consumer knows.
type consumerState struct {
	nameCount int
	// confirmedHistory is the one that a refusal has asked for since the last start.
	confirmedHistory api.HistoryID
	acknowledged     map[savedCursor]checker.ReceivedEvent
	// processed is the token of a group member.
	processed api.Token
}

// savedCursor has the public fields of a consumer's save.
type savedCursor struct {
	Cursor    api.Cursor `json:"cursor"`
	EventTime time.Time  `json:"event_time"`
}

var confirmationPattern = regexp.MustCompile(`run it once with history (\w{16})`)

// followConsumer reacts to a refusal as its message says: it confirms a restore, or starts again under another name.
func (r *chainReader) followConsumer(ctx context.Context, _ resumePoint) error {
	err := r.runConsumer(ctx)
	refusal, isAPIError := errors.AsType[*api.Error](err)
	if !isAPIError || refusal.Code != api.CodeFailedPrecondition {
		return err
	}
	r.lastIDs.Clear()
	r.recordStep(checker.ReaderStep{Error: refusal})
	if match := confirmationPattern.FindStringSubmatch(refusal.Message); match != nil {
		return r.consumer.confirmedHistory.UnmarshalText([]byte(match[1]))
	}
	r.recordStep(checker.ReaderStep{KeptCount: new(0)})
	r.consumer = consumerState{nameCount: r.consumer.nameCount + 1}
	return nil
}

// runConsumer returns only errors of the start. A later refusal must recur at the next one, as it would under a service manager.
func (r *chainReader) runConsumer(ctx context.Context) error {
	name, request := fmt.Sprintf("reader-%d-%d", r.index, r.consumer.nameCount), r.buildRequest()
	request.History = r.consumer.confirmedHistory
	store := &saveObserver{Store: r.local.client}
	consumer, err := client.OpenConsumer(ctx, store, name, request)
	if err != nil {
		return err
	}
	defer consumer.Close()
	r.recordStep(checker.ReaderStep{LastSaved: new(r.consumer.acknowledged[store.lastSave]), ConfirmsRestore: request.History != 0})
	r.consumer.confirmedHistory = 0
	if r.consumer.acknowledged == nil {
		r.consumer.acknowledged = map[savedCursor]checker.ReceivedEvent{}
	}
	for page, err := range consumer.ReadPages(ctx) {
		if err == nil && len(page.Events) > 0 {
			last := page.Events[len(page.Events)-1]
			r.receive(resumePoint{}, page.Events...)
			r.consumer.acknowledged[savedCursor{last.Cursor, last.Time.UTC()}] = checker.SummarizeReceivedEvent(&last)
			consumer.Acknowledge(last)
		}
	}
	return nil
}

// saveObserver notes the last save that a consumer has read.
type saveObserver struct {
	api.Store
	lastSave savedCursor
}

func (s *saveObserver) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := s.Store.ReadStream(ctx, request)
	if err == nil && page.Events[0].Type == "ConsumerCursorSaved" {
		err = json.Unmarshal(page.Events[0].Data, &s.lastSave)
	}
	return page, err
}
