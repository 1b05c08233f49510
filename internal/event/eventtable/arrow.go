package eventtable

import (
	"bufio"
	"cmp"
	"io"
	"sync"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/kolvana/realmlog/api"
)

// ArrowMediaType is that of an Arrow IPC stream.
const ArrowMediaType = "application/vnd.apache.arrow.stream"

var arrowSchema = arrow.NewSchema([]arrow.Field{
	{Name: "stream", Type: arrow.BinaryTypes.String},
	{Name: "version", Type: arrow.PrimitiveTypes.Int64},
	{Name: "position", Type: arrow.PrimitiveTypes.Int64},
	{Name: "cursor", Type: arrow.PrimitiveTypes.Int64},
	{Name: "id", Type: arrow.BinaryTypes.String},
	{Name: "type", Type: arrow.BinaryTypes.String},
	{Name: "data", Type: arrow.BinaryTypes.String, Nullable: true},
	{Name: "data_base64", Type: arrow.BinaryTypes.String, Nullable: true},
	{Name: "metadata", Type: arrow.BinaryTypes.String, Nullable: true},
	{Name: "metadata_base64", Type: arrow.BinaryTypes.String, Nullable: true},
	{Name: "history", Type: arrow.BinaryTypes.String},
	{Name: "seal", Type: arrow.FixedWidthTypes.Boolean},
	{Name: "time", Type: arrow.FixedWidthTypes.Timestamp_us},
}, nil)

// arrowColumns is parallel to arrowSchema.
type arrowColumns [13]arrowColumn

var arrowColumnPool = sync.Pool{New: func() any { return new(arrowColumns) }}

func (c *arrowColumns) appendRow(values *row) {
	c[0].appendText(values.Stream)
	c[1].appendInteger(values.Version)
	c[2].appendInteger(values.Position)
	c[3].appendInteger(values.Cursor)
	c[4].appendText(values.ID)
	c[5].appendText(values.Type)
	c[6].appendOptionalText(values.Data)
	c[7].appendOptionalText(values.DataBase64)
	c[8].appendOptionalText(values.Metadata)
	c[9].appendOptionalText(values.MetadataBase64)
	c[10].appendText(values.History)
	c[11].appendBit(values.Seal)
	c[12].appendInteger(values.TimeMicros)
}

// WriteArrowSchema writes the start of a stream.
func WriteArrowSchema(output io.Writer) error {
	return writePayload(output, ipc.GetSchemaPayload(arrowSchema, memory.DefaultAllocator))
}

// WriteArrowBatch writes one record batch. Batches are independent, so they can be encoded concurrently.
func WriteArrowBatch(output io.Writer, events []api.Event) error {
	columns := arrowColumnPool.Get().(*arrowColumns)
	defer arrowColumnPool.Put(columns)
	for index := range columns {
		columns[index].reset()
	}
	var converter rowConverter
	var values row
	for index := range events {
		converter.convertEvent(&values, &events[index])
		columns.appendRow(&values)
	}
	arrays := make([]arrow.Array, len(columns))
	for index := range columns {
		arrays[index] = columns[index].viewArray(arrowSchema.Field(index).Type, len(events))
	}
	payload, err := ipc.GetRecordBatchPayload(array.NewRecordBatch(arrowSchema, arrays, int64(len(events))))
	if err != nil {
		return err
	}
	return writePayload(output, payload)
}

func writePayload(output io.Writer, payload ipc.Payload) error {
	defer payload.Release()
	_, err := payload.WritePayload(output)
	return err
}

// WriteArrowEnd is Writer.Finish for a stream.
func WriteArrowEnd(output io.Writer, failure error) error {
	// The end marker announces a message of length 0. Readers also take a missing
	// marker for the end, so a failure announces a message that does not follow.
	marker := "\xff\xff\xff\xff\x00\x00\x00\x00"
	if failure != nil {
		marker = "\xff\xff\xff\xff\x08\x00\x00\x00\x00"
	}
	_, err := io.WriteString(output, marker)
	return cmp.Or(failure, err)
}

// arrowWriter passes each message to output. Unless it is live, it withholds the last byte until the next message.
type arrowWriter struct {
	output   *bufio.Writer
	isLive   bool
	withheld []byte
}

// NewArrowWriter returns the Writer of an uncompressed Arrow IPC stream. Readers take the end of any
// message for the end of the stream, so the output ends within one until Finish, also if the process is killed.
func NewArrowWriter(output io.Writer) Writer { return startArrowStream(output, false) }

// NewLiveArrowWriter is NewArrowWriter for a stream without an end, whose reader needs each batch at once.
func NewLiveArrowWriter(output io.Writer) Writer { return startArrowStream(output, true) }

func startArrowStream(output io.Writer, isLive bool) Writer {
	w := &arrowWriter{output: bufio.NewWriter(output), isLive: isLive}
	_ = WriteArrowSchema(w) // The next Flush returns the error.
	if !isLive {
		// Some readers take 0 bytes for an empty table. The next Flush repeats the error.
		_ = w.output.Flush()
	}
	return w
}

func (w *arrowWriter) Write(data []byte) (int, error) {
	if len(data) == 0 || w.isLive {
		return w.output.Write(data)
	}
	_, _ = w.output.Write(w.withheld) // The next Write returns the error.
	count, err := w.output.Write(data[:len(data)-1])
	w.withheld = append(w.withheld[:0], data[len(data)-1])
	return count + 1, err
}

func (w *arrowWriter) WriteEvents(events []api.Event) error {
	if len(events) == 0 {
		return w.output.Flush()
	}
	return cmp.Or(WriteArrowBatch(w, events), w.output.Flush())
}

func (w *arrowWriter) Finish(failure error) error {
	_, _ = w.output.Write(w.withheld) // Flush returns the error.
	return cmp.Or(WriteArrowEnd(w.output, failure), w.output.Flush())
}
