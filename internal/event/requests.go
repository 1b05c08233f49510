package event

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// AppendRequest is one of several independent appends that are started by one
// call, so that they share locks, clock readings and allocations.
type AppendRequest struct {
	// Tag is chosen by the caller and identifies the outcome.
	Tag     uint64
	Appends []api.StreamAppend
	// Priority is raised to PriorityControl if IsControlAppend holds.
	Priority Priority
	// Caller is optional. A request that has been delayed is refused if its caller has left.
	Caller Caller
}

// Caller waits for an outcome. A context.Context is one.
type Caller interface {
	// Err returns nil while the caller may still be waiting. It does not block.
	Err() error
}

// OutcomeHandler is an api.AppendCallback for the request with the given tag.
// It may be called concurrently for different requests.
type OutcomeHandler func(tag uint64, results []api.AppendResult, err error)

// IgnoreTag returns the handler that passes each outcome to done.
func IgnoreTag(done api.AppendCallback) OutcomeHandler {
	return func(_ uint64, results []api.AppendResult, err error) { done(results, err) }
}

// BindTag returns the callback of the request with the given tag.
func (done OutcomeHandler) BindTag(tag uint64) api.AppendCallback {
	return func(results []api.AppendResult, err error) { done(tag, results, err) }
}

// FilterRequests refuses each request for which check fails and returns the others, in the memory of requests.
func FilterRequests(requests []AppendRequest, done OutcomeHandler, check func([]api.StreamAppend) error) []AppendRequest {
	return slices.DeleteFunc(requests, func(request AppendRequest) bool {
		refusal := check(request.Appends)
		if refusal != nil {
			done(request.Tag, nil, refusal)
		}
		return refusal != nil
	})
}
