package api

import (
	"errors"
	"iter"
)

// resumeAtKeptVersion yields the pages that open returns for first. If the history of a page is then unknown, as after a
// second restore of one backup, it continues with that of the last event, which the store accepts if that event was kept.
func resumeAtKeptVersion(first ReadStreamRequest, open func(ReadStreamRequest) iter.Seq2[StreamPage, error]) iter.Seq2[StreamPage, error] {
	return func(yield func(StreamPage, error) bool) {
		for request, eventHistory, mustReopen := first, first.History, true; mustReopen; {
			mustReopen = false
			for page, err := range open(request) {
				if mustReopen = isWholeHistoryLost(err) && eventHistory > CurrentHistory && eventHistory != request.History; mustReopen {
					request.History = eventHistory
					break
				}
				request.Advance(page)
				if len(page.Events) > 0 {
					eventHistory = page.Events[len(page.Events)-1].History
				}
				if !yield(page, err) {
					return
				}
			}
		}
	}
}

func isWholeHistoryLost(err error) bool {
	refusal, isAPIError := errors.AsType[*Error](err)
	return isAPIError && refusal.Lost != nil && refusal.Lost.First == 1
}
