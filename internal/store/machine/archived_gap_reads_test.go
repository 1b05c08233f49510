package machine_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// listSegmentKeys returns the keys of the segments of logName that start at position first.
func (r *archivedRealm) listSegmentKeys(logName string, first api.Position) (keys []string) {
	for object, err := range r.objects.List(r.t.Context(), "hq/", "") {
		require.NoError(r.t, err)
		if strings.Contains(object.Key, fmt.Sprintf("-%s-%d-", logName, first)) && strings.HasSuffix(object.Key, ".events") {
			keys = append(keys, object.Key)
		}
	}
	require.NotEmpty(r.t, keys)
	return keys
}

// readUntilError returns the cursors that a replay gets before its first error.
func (r *archivedRealm) readUntilError(request api.ReadEventsRequest) (cursors []api.Cursor, _ error) {
	request.History = api.CurrentHistory
	for range 1000 {
		page, err := r.View().ReadEvents(request)
		for _, stored := range page.Events {
			cursors = append(cursors, stored.Cursor)
		}
		if request.After = page.Cursor; err != nil || page.End {
			return cursors, err
		}
	}
	return cursors, errors.New("the replay has not ended after 1000 pages")
}

func listReplayRequests() (requests []api.ReadEventsRequest) {
	for _, realm := range []string{"site", ""} {
		for _, filter := range []api.Filter{{}, {StreamPrefix: "site/"}} {
			for _, isBackward := range []bool{false, true} {
				requests = append(requests, api.ReadEventsRequest{Realm: realm, Filter: filter, Backward: isBackward, Limit: 700})
			}
		}
	}
	return requests
}

// A reader that resumes after a gap never returns to the events before it, so the page length must not decide which of them it gets.
func TestReplayReturnsEveryEventBeforeAGapOrAMissingSegment(t *testing.T) {
	for _, logName := range []string{"site.0", machine.MergeLogName} {
		for _, isDeclared := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/declared=%t", logName, isDeclared), func(t *testing.T) {
				r := newArchivedRealm(t)
				r.AppendEvents("own", 100) // Cursors then differ from the positions of the site.
				_, manifest := r.mirrorAndDelete(3900)
				requests := listReplayRequests()
				expected := make([][]api.Cursor, len(requests))
				for index, request := range requests {
					var err error
					expected[index], err = r.readUntilError(request)
					require.NoError(t, err)
				}
				for _, key := range r.listSegmentKeys(logName, 1537) {
					require.NoError(t, r.objects.Delete(t.Context(), key))
				}
				r.restartWith(r.objects, manifest)
				if isDeclared {
					r.repairArchive()
					require.Len(t, r.View().ListGaps(), 1)
				}
				for index, request := range requests {
					if request.Realm != "" && logName == machine.MergeLogName {
						continue
					}
					actual, err := r.readUntilError(request)
					require.ErrorIs(t, err, machine.ErrMirrorBehind, "%+v", request)
					require.True(t, slices.Equal(expected[index][:min(len(actual), len(expected[index]))], actual), "%+v skips or repeats an event", request)
					if !isDeclared {
						continue
					}
					require.Equal(t, api.CodeEventsLost, api.CodeOf(err), err)
					if len(actual) > 0 {
						request.After = actual[len(actual)-1]
					}
					request.Limit = 1
					remaining, _ := r.readUntilError(request)
					require.Zero(t, len(remaining), "%+v omits readable events before the gap", request)
				}
			})
		}
	}
}
