package store

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// A node that lags may lack a history, an acceptance of bare versions or a format version that its realm has committed.
// So a final refusal for one of those reasons needs a read barrier, and without one the answer is api.CodeUnavailable.

// lossConfirmationTimeout bounds the wait of a stale read for a majority.
const lossConfirmationTimeout = time.Second

func checkAgainstView(view *machine.View, appends []api.StreamAppend) error {
	return cmp.Or(view.CheckExpectedHistories(appends), view.CheckAppendFormat(appends))
}

// refuseByAppliedState reports whether the state of this node refuses request. It then passes a refusal to done, perhaps after it returns.
func (s *Store) refuseByAppliedState(request event.AppendRequest, done event.OutcomeHandler) (isRefused bool) {
	refusal := checkAgainstView(s.machine.View(), request.Appends)
	if api.CodeOf(refusal) == api.CodeFailedPrecondition {
		go s.confirmRefusal(cloneConditions(request.Appends), done.BindTag(request.Tag))
	} else if refusal != nil {
		done(request.Tag, nil, refusal)
	}
	return refusal != nil
}

// cloneConditions copies what checkAgainstView reads, because the caller reuses the memory of appends.
func cloneConditions(appends []api.StreamAppend) []api.StreamAppend {
	cloned := slices.Clone(appends)
	for index := range cloned {
		part := &cloned[index]
		part.Stream, part.Events = strings.Clone(part.Stream), make([]api.NewEvent, min(1, len(part.Events)))
	}
	return cloned
}

// confirmRefusal does not propose appends if the current view admits them, because later appends of the caller may have been proposed.
func (s *Store) confirmRefusal(appends []api.StreamAppend, done api.AppendCallback) {
	err := s.consensus.ReadBarrier(s.lifetime)
	if err == nil {
		err = checkAgainstView(s.machine.View(), appends)
	}
	if err == nil {
		err = api.Errorf(api.CodeUnavailable, "node %s was behind its realm when it checked the append; nothing was appended, so repeat it", s.config.Node)
	}
	done(nil, api.AsError(err, api.CodeUnavailable))
}

// confirmLoss returns err, unless that is the undecided answer of a stale read, and its linearizable form request gets a final refusal in time.
func confirmLoss[Request, Page any](ctx context.Context, err error, read func(context.Context, Request) (Page, error), request Request) error {
	if !machine.IsUndecided(err) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lossConfirmationTimeout)
	defer cancel()
	if _, refusal := read(ctx, request); api.CodeOf(refusal) == api.CodeFailedPrecondition {
		return refusal
	}
	return err
}

// ConfirmFormatVersion is FormatVersion, but returns a version below required only if that is the current one.
func (s *Store) ConfirmFormatVersion(ctx context.Context, required format.Version) (format.Version, error) {
	if s.FormatVersion() < required {
		if err := s.readOnce(ctx, false, func(*machine.View) error { return nil }); err != nil {
			return 0, api.AsError(err, api.CodeUnavailable)
		}
	}
	return s.FormatVersion(), nil
}
