package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

// One append in followUpInterval is followed by a duplicate, one by a conflict and one by a read.
const followUpInterval = 20

// RetryPolicy is the behavior of applications that never give up. It counts the calls of all its drivers.
type RetryPolicy struct {
	// Timeout bounds each call, and Backoff follows each failure.
	Timeout, Backoff time.Duration

	// StartedCount and CompletedCount count appends, however many calls they take.
	StartedCount, CompletedCount, FailedCallCount atomic.Int64
	// UnknownOutcomeCount counts the failed calls that may have reached a node.
	UnknownOutcomeCount atomic.Int64
}

// NewDriver returns a Driver for conditional appends to one stream, without another writer.
func (p *RetryPolicy) NewDriver(inner Driver) Driver { return retryingDriver{Driver: inner, policy: p} }

type retryingDriver struct {
	Driver
	policy *RetryPolicy
}

func isRetriable(err error) bool {
	return api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown
}

func (d retryingDriver) repeatCall(ctx context.Context, call func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, d.policy.Timeout)
		err := call(attempt)
		isFinal := err == nil || !isRetriable(err) && err != attempt.Err() //nolint:errorlint // A wrapped timeout accompanies an answer.
		cancel()
		if isFinal {
			return err
		}
		d.policy.FailedCallCount.Add(1)
		if api.CodeOf(err) == api.CodeOutcomeUnknown {
			d.policy.UnknownOutcomeCount.Add(1)
		}
		if err := notify.Sleep(ctx, d.policy.Backoff); err != nil {
			return err
		}
	}
}

func (d retryingDriver) repeatAppend(ctx context.Context, request api.StreamAppend) (results []api.AppendResult, err error) {
	err = d.repeatCall(ctx, func(ctx context.Context) (err error) {
		results, err = d.Driver.Append(ctx, request)
		return err
	})
	return results, err
}

func (d retryingDriver) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	d.policy.StartedCount.Add(1)
	defer d.policy.CompletedCount.Add(1)
	results, err := d.repeatAppend(ctx, appends[0])
	if err != nil {
		return nil, err
	}
	return results, d.sendFollowUp(ctx, appends[0], results[0])
}

// sendFollowUp verifies the answer to a request about the acknowledged append request.
func (d retryingDriver) sendFollowUp(ctx context.Context, request api.StreamAppend, result api.AppendResult) error {
	switch rand.IntN(followUpInterval) {
	case 0:
		repeated, err := d.repeatAppend(ctx, request)
		if err != nil || !repeated[0].Duplicate || repeated[0].Position != result.Position {
			return fmt.Errorf("%w: the duplicate of %+v got %+v, error %w", ErrWrongAnswer, result, repeated, err)
		}
	case 1:
		request.Events = []api.NewEvent{{ID: "conflict", Type: "Conflict"}}
		if _, err := d.repeatAppend(ctx, request); api.CodeOf(err) != api.CodeWrongExpectedVersion {
			return fmt.Errorf("%w: an outdated expected version of %s got the error %w", ErrWrongAnswer, request.Stream, err)
		}
	case 2:
		return d.repeatCall(ctx, func(ctx context.Context) error {
			for event, err := range d.ReadStream(ctx, api.ReadStreamRequest{Stream: request.Stream, From: &result.LastVersion, Limit: 1}) {
				if err != nil || event.Position == result.Position {
					return err
				}
			}
			return fmt.Errorf("%w: a read did not return the acknowledged event %+v", ErrWrongAnswer, result)
		})
	}
	return nil
}
