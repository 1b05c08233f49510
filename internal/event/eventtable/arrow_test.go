package eventtable

import (
	"bytes"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestArrowStreamIsInvalidUntilItIsFinished(t *testing.T) {
	var output bytes.Buffer
	countRows := func() (rowCount int64, _ error) {
		reader, err := ipc.NewReader(bytes.NewReader(output.Bytes()))
		if err != nil {
			return 0, err
		}
		defer reader.Release()
		for reader.Next() {
			rowCount += reader.RecordBatch().NumRows()
		}
		return rowCount, reader.Err()
	}
	table := NewArrowWriter(&output)
	require.NotZero(t, output.Len(), "some readers take 0 bytes for an empty table")
	_, err := countRows()
	require.Error(t, err)
	for _, eventCount := range []int{0, 1, 0, 1000} {
		require.NoError(t, table.WriteEvents(make([]api.Event, eventCount)))
		_, err := countRows()
		require.Error(t, err)
	}
	require.NoError(t, table.Finish(nil))
	rowCount, err := countRows()
	require.NoError(t, err)
	require.EqualValues(t, 1001, rowCount)
}
