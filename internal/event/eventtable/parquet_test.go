package eventtable

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestParquetHasOnlyCompressedPayloadsInCommonEncodings(t *testing.T) {
	const payloadBytes = 900_000
	var output bytes.Buffer
	writer := NewParquetWriter(&output)
	for index := range 4 {
		payload := bytes.Repeat([]byte{byte('a' + index)}, payloadBytes)
		event := api.NewEvent{ID: fmt.Sprint(index), Type: "T", Data: payload, Metadata: payload, Binary: index%2 == 0}
		require.NoError(t, writer.WriteEvents([]api.Event{{Stream: "hq/a", NewEvent: event}}))
	}
	require.NoError(t, writer.Finish(nil))
	require.Less(t, output.Len(), payloadBytes/10)
	file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
	require.NoError(t, err)
	for _, column := range file.Metadata().RowGroups[0].Columns {
		require.NotContains(t, column.MetaData.Encoding, format.DeltaLengthByteArray, column.MetaData.PathInSchema)
	}
}

// Some readers take 0 bytes for an empty table, or omit such a file from a directory.
func TestUnfinishedParquetFileIsNeitherEmptyNorValid(t *testing.T) {
	var output bytes.Buffer
	writer := NewParquetWriter(&output)
	require.NotZero(t, output.Len(), "the process may be killed before its first page")
	require.NoError(t, writer.WriteEvents([]api.Event{{Stream: "hq/a"}}))
	require.ErrorIs(t, writer.Finish(io.ErrUnexpectedEOF), io.ErrUnexpectedEOF)
	_, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
	require.Error(t, err)
}
