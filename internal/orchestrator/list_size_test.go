package orchestrator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestPageOfLargeItemsIsCutBySize(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const itemCount, itemBytes = 30, 1 << 20
		large := listing[string]{
			scan: func(_, after string) entryScan {
				return func(yield func(listEntry, error) bool) {
					for token := after + "x"; len(token) <= itemCount && yield(listEntry{token: token}, nil); {
						token += "x"
					}
				}
			},
			describe:   func(*query, string, string) (string, string, error) { return strings.Repeat("i", itemBytes), "", nil },
			readFields: func(string) listFields { return listFields{} },
			kind:       model.KindPartition,
		}
		listedCount := 0
		for request, hasMore := (api.BuildListRequest{}), true; hasMore; hasMore = request.After != "" {
			items, next, err := large.readPage(site.newQuery(t.Context()), request)
			require.NoError(t, err)
			require.LessOrEqual(t, len(items)*itemBytes, api.MaxPageBytes+itemBytes)
			listedCount, request.After = listedCount+len(items), next
		}
		require.Equal(t, itemCount, listedCount)
	})
}
