package eventtable

import (
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/kolvana/realmlog/api"
)

// maxRowGroupBytes bounds the uncompressed size of the events that the writer holds in memory.
const maxRowGroupBytes = 64 << 20

// parquetMagic starts every file.
const parquetMagic = "PAR1"

type parquetWriter struct {
	file          *parquet.GenericWriter[row]
	converter     rowConverter
	rows          []row
	rowGroupBytes int
}

// NewParquetWriter returns the Writer of a Parquet file with zstd compression.
func NewParquetWriter(output io.Writer) Writer {
	options := []parquet.WriterOption{
		parquet.Compression(&zstd.Codec{Level: zstd.SpeedFastest}),
		// fastparquet cannot read the library's default, DELTA_LENGTH_BYTE_ARRAY.
		parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain),
	}
	// Bounds and statistics would copy whole payloads, uncompressed, into the footer and the page headers.
	for _, column := range []string{"data", "data_base64", "metadata", "metadata_base64"} {
		options = append(options, parquet.SkipPageBounds(column), parquet.SkipPageStatistics(column))
	}
	// The library writes nothing before its first row group, and some readers take 0 bytes for an empty table.
	_, err := io.WriteString(output, parquetMagic)
	return &parquetWriter{file: parquet.NewGenericWriter[row](&startedOutput{output, len(parquetMagic), err}, options...)}
}

// startedOutput discards the first writtenBytes, which output already has unless that write has failed with err.
type startedOutput struct {
	output       io.Writer
	writtenBytes int
	err          error
}

func (o *startedOutput) Write(data []byte) (int, error) {
	if o.err != nil {
		return 0, o.err
	}
	skippedBytes := min(o.writtenBytes, len(data))
	o.writtenBytes -= skippedBytes
	count, err := o.output.Write(data[skippedBytes:])
	return skippedBytes + count, err
}

func (w *parquetWriter) WriteEvents(events []api.Event) error {
	w.rows = slices.Grow(w.rows[:0], len(events))[:len(events)]
	for index := range events {
		w.converter.convertEvent(&w.rows[index], &events[index])
	}
	if _, err := w.file.Write(w.rows); err != nil {
		return err
	}
	w.rowGroupBytes += EstimateBytes(events)
	if w.rowGroupBytes < maxRowGroupBytes {
		return nil
	}
	w.rowGroupBytes = 0
	return w.file.Flush()
}

func (w *parquetWriter) Finish(failure error) error {
	if failure != nil {
		return failure
	}
	return w.file.Close()
}
