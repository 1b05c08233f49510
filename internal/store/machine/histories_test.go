package machine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
)

func applyToCopy(earlier *View, watermarks ...Watermark) *View {
	b := batch{realm: "hq", state: earlier.state}
	b.applyWatermarks(watermarks)
	b.state.indexHistories()
	return &View{machine: earlier.machine, state: b.state}
}

func newViewWithMirrors(version format.Version, mirrorCount int) *View {
	view := &View{machine: &Machine{realm: "hq"}, state: state{format: version}}
	for index := range mirrorCount {
		realm := fmt.Sprint("site-", index)
		view.state.histories = append(view.state.histories, &History{Origin: Origin{Realm: realm}, Name: realm})
	}
	view.state.indexHistories()
	return view
}

func TestWatermarkChangesOnlyItsHistoryAndNoEarlierView(t *testing.T) {
	earlier := newViewWithMirrors(format.V3, 100)
	later := applyToCopy(earlier, Watermark{Origin: "site-7", Mark: event.Mark{Position: 5}}, Watermark{Origin: "new", Mark: event.Mark{Position: 1}})
	hasOnlyAdvanced := map[string]bool{}
	later.VisitChangedHistories(earlier, func(_ int, previous, current *History) {
		hasOnlyAdvanced[current.Name] = current.HasOnlyAdvanced(previous)
	})
	require.Equal(t, map[string]bool{"site-7": true, "new": false}, hasOnlyAdvanced)
	origin, _ := earlier.Origin("site-7")
	require.Zero(t, origin.Watermark)
	_, found := earlier.Origin("new")
	require.False(t, found)
	require.Equal(t, 100, later.state.findLogName("new.0"))
}

func TestMirrorLimitDependsOnTheFormatVersion(t *testing.T) {
	for version, limit := range map[format.Version]int{format.V2: 4095, format.V3: 16383} {
		view := newViewWithMirrors(version, limit-1)
		require.NoError(t, view.CheckOriginLimit("last"))
		view = applyToCopy(view, Watermark{Origin: "last", Mark: event.Mark{Position: 1}}, Watermark{Origin: "excess", Mark: event.Mark{Position: 1}})
		require.Len(t, view.Histories(), limit)
		require.NoError(t, view.CheckOriginLimit("last"))
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(view.CheckOriginLimit("excess")))
	}
}
