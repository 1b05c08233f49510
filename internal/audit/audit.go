// Package audit records who has requested each administrative action, in a stream to which no client can append.
package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	commitTimeout = 10 * time.Second
	retryInterval = 250 * time.Millisecond
	// maxTextBytes bounds the target and the error of a record, and maxDetailsBytes its details. Requests are recorded before their validation.
	maxTextBytes    = 1 << 10
	maxDetailsBytes = 16 << 10
	// maxQueuedRecords bounds those that wait for the realm to accept appends.
	maxQueuedRecords = 1024
)

// Action describes a request.
type Action struct {
	// Name has the form NOUN.VERB.
	Name   string
	Target string
	// Details is encoded as JSON unless it is nil. It must have no secrets.
	Details any
}

// Trail writes the audit records of one node. The nil Trail records nothing: without TLS there are no users.
type Trail struct {
	realm, node string
	commit      func(context.Context, ...api.StreamAppend) error
	queue       chan api.NewEvent
}

// NewTrail returns the trail of a node. The function commit appends to a reserved stream.
func NewTrail(realm, node string, commit func(context.Context, ...api.StreamAppend) error) *Trail {
	return &Trail{realm: realm, node: node, commit: commit, queue: make(chan api.NewEvent, maxQueuedRecords)}
}

// Perform calls perform only after the record of action is committed. If perform fails, a second record has the error.
func (t *Trail) Perform(ctx context.Context, action Action, perform func() error) error {
	if t == nil {
		return perform()
	}
	if err := t.commitEvent(ctx, t.newEvent(ctx, action, nil)); err != nil {
		if api.CodeOf(err) != api.CodeOutcomeUnknown {
			return err
		}
		// The action has not started, so its own outcome is known.
		refusal := api.Errorf(api.CodeUnavailable, "the request was not started, because its audit record may not be committed: %v", err)
		t.queueEvent(t.newEvent(ctx, action, refusal))
		return refusal
	}
	err := perform()
	if err != nil {
		t.RecordOutcome(ctx, action, err)
	}
	return err
}

// PerformFirst is Perform for an action that must work while the realm accepts no appends. The node's log
// names the user at once. The trail gets one record afterwards, unless the process ends before it can be committed.
func (t *Trail) PerformFirst(ctx context.Context, action Action, perform func() error) error {
	if t == nil {
		return perform()
	}
	LogRequest(ctx, action)
	err := perform()
	// A refusal has changed nothing, and a client may repeat it for as long as the realm is down.
	if err == nil || api.CodeOf(err) == api.CodeOutcomeUnknown || api.CodeOf(err) == api.CodeInternal {
		t.RecordOutcome(ctx, action, err)
	}
	return err
}

// LogRequest names the user of action in the log of the process.
func LogRequest(ctx context.Context, action Action) {
	slog.Info("administrative request", "action", action.Name, "target", truncateText(action.Target), "user", auth.PrincipalFrom(ctx).Name)
}

// RecordOutcome records an action that has ended with failure, which may be nil. If the first commit fails, Run repeats it.
func (t *Trail) RecordOutcome(ctx context.Context, action Action, failure error) {
	if t == nil {
		return
	}
	if event := t.newEvent(ctx, action, failure); t.commitEvent(ctx, event) != nil {
		t.queueEvent(event)
	}
}

// Run commits the queued records until ctx is done.
func (t *Trail) Run(ctx context.Context) error {
	for t != nil {
		select {
		case event := <-t.queue:
			for t.commitEvent(ctx, event) != nil {
				if notify.Sleep(ctx, retryInterval) != nil {
					return nil
				}
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (t *Trail) queueEvent(event api.NewEvent) {
	select {
	case t.queue <- event:
	default:
		slog.Error("an audit record is dropped, because too many wait for the realm to accept appends", "action", event.Type, "record", string(event.Data))
	}
}

func (t *Trail) commitEvent(ctx context.Context, event api.NewEvent) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := t.commit(ctx, api.StreamAppend{Stream: api.AuditStream(t.realm), ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{event}}); err != nil {
		return api.AsError(err, api.CodeOutcomeUnknown)
	}
	return nil
}

func (t *Trail) newEvent(ctx context.Context, action Action, failure error) api.NewEvent {
	record := api.AuditRecord{User: auth.PrincipalFrom(ctx).Name, Node: t.node, Target: truncateText(action.Target)}
	if failure != nil {
		record.Error = truncateText(failure.Error())
	}
	if action.Details != nil {
		if details, err := json.Marshal(action.Details); err == nil && len(details) <= maxDetailsBytes {
			record.Details = details
		} else {
			record.Details = fmt.Appendf(nil, `{"omitted_bytes":%d}`, len(details))
		}
	}
	data, _ := json.Marshal(record) // It has only strings and valid JSON.
	return api.NewEvent{ID: api.NewID(), Type: action.Name, Data: data}
}

func truncateText(text string) string { return text[:min(len(text), maxTextBytes)] }
