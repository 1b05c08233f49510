package service

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// AssumeCurrentHistory returns store with api.CurrentHistory for each version that has no history.
// It is for the components of a node, which hold no version across a restore because that needs empty nodes.
func AssumeCurrentHistory(store api.Store) api.Store { return currentHistoryStore{store} }

type currentHistoryStore struct{ api.Store }

func (s currentHistoryStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	appends = slices.Clone(appends)
	for index := range appends {
		if part := &appends[index]; part.ExpectedVersion >= 0 && part.ExpectedHistory == 0 {
			part.ExpectedHistory = api.CurrentHistory
		}
	}
	return s.Store.Append(ctx, appends...)
}

func (s currentHistoryStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if request.History == 0 {
		request.History = api.CurrentHistory
	}
	// The components relate streams by position, so no stream may be ahead of its mirror.
	request.OmitsPriority = true
	return s.Store.ReadStream(ctx, request)
}

// ReadStatus implements api.StatusReader.
func (s currentHistoryStore) ReadStatus(ctx context.Context, request api.StatusRequest) (api.Status, error) {
	return api.ReadStatus(ctx, s.Store, request)
}
