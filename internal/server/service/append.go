package service

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Append implements api.Store.
func (s *Service) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if err := ctx.Err(); err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "the append was not started: %v", err)
	}
	type outcome struct {
		results []api.AppendResult
		err     error
	}
	outcomes := make(chan outcome, 1)
	s.AppendAsync(ctx, []event.AppendRequest{{Appends: appends, Caller: ctx}}, func(_ uint64, results []api.AppendResult, err error) {
		outcomes <- outcome{results, err}
	})
	select {
	case outcome := <-outcomes:
		return outcome.results, classifyWriteError(outcome.err)
	case <-ctx.Done():
		return nil, classifyWriteError(ctx.Err())
	}
}

// AppendAsync implements Backend.
func (s *Service) AppendAsync(ctx context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	requests = event.FilterRequests(requests, done, model.ValidateSeals)
	localRequests := requests[:0]
	for _, request := range requests {
		if s.isLocal(request.Appends) {
			localRequests = append(localRequests, request)
		} else if err := s.startForward(ctx, request.Appends, done.BindTag(request.Tag)); err != nil {
			done(request.Tag, nil, err)
		}
	}
	s.config.Store.AppendAll(localRequests, done)
}

func (s *Service) isLocal(appends []api.StreamAppend) bool {
	if len(appends) == 0 {
		return false
	}
	realm, _ := api.SplitStream(appends[0].Stream)
	return realm == s.realm
}

// startForward either returns a refusal or calls done later.
func (s *Service) startForward(ctx context.Context, appends []api.StreamAppend, done api.AppendCallback) error {
	if err := api.ValidateAppend(appends); err != nil {
		return err
	}
	encoded := event.EncodeAppends(nil, appends)
	deepCopy, err := event.DecodeAppends(encoded, nil)
	if err != nil {
		return api.AsError(err, api.CodeInternal)
	}
	for index := range deepCopy {
		deepCopy[index].ExpectedHistory = appends[index].ExpectedHistory // The encoding omits it.
	}
	go func() {
		results, err := s.config.Shipper.Forward(ctx, deepCopy)
		done(results, classifyWriteError(err))
	}()
	return nil
}
