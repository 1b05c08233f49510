package archive

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

func TestGapThatStartsWithinABlockKeepsItsEventsAndIsRefilled(t *testing.T) {
	t.Parallel()
	for _, keptEnd := range []api.Position{100, 700} {
		for _, isPacked := range []bool{false, true} {
			t.Run(fmt.Sprint(keptEnd, isPacked), func(t *testing.T) {
				t.Parallel()
				f := newSensorFixture(t, 2200)
				writer := f.newWriter()
				writer.config.PacksSegments = isPacked
				f.archiveAndRecord(writer, keptEnd)
				after, afterErr := f.log.MarkAt(keptEnd)
				end, endErr := f.log.MarkAt(3 * blockEvents)
				require.NoError(t, errors.Join(afterErr, endErr))
				f.gaps = []Gap{{After: after, End: end}}
				var err error
				f.inherited, err = writer.AppendGap(t.Context(), f.buildSnapshot(keptEnd), f.logName, f.gaps[0])
				require.NoError(t, err)
				f.deleteLocalEvents(end.Position)
				archived, reader := f.archiveAndRecord(f.newWriter(), 2200), f.newReader(0, false)
				require.NoError(t, reader.Verify(t.Context(), []Log{archived}, math.MaxInt, skipPacing))
				loaded, err := reader.LoadLog(archived)
				require.NoError(t, err)
				block, err := loaded.ReadBlock(keptEnd, eventlog.AllColumns)
				require.NoError(t, err)
				require.Equal(t, f.events[keptEnd-1].ID, block.Event(block.Len()-1).ID)
				_, err = loaded.ReadBlock(keptEnd+1, eventlog.AllColumns)
				require.ErrorAs(t, err, new(*GapError))

				f.copyAfter = 0
				f.repairAndRecord(2200)
				require.Empty(t, f.gaps)
				f.requireRestorable(2200)
			})
		}
	}
}
