// Package eventtable encodes events as Arrow IPC streams and Parquet files.
package eventtable

import (
	"encoding/base64"
	"unicode/utf8"
	"unsafe"

	"github.com/kolvana/realmlog/api"
)

// Writer writes one table. It keeps no reference to the events.
type Writer interface {
	WriteEvents(events []api.Event) error
	// Finish completes the table. If failure is not nil, it instead leaves a table that readers refuse, and returns failure.
	Finish(failure error) error
}

// row has the columns of both formats. An empty optional column is null.
type row struct {
	Stream         string `parquet:"stream,dict"`
	Version        int64  `parquet:"version"`
	Position       int64  `parquet:"position,delta"`
	Cursor         int64  `parquet:"cursor,delta"`
	ID             string `parquet:"id"`
	Type           string `parquet:"type,dict"`
	Data           string `parquet:"data,optional"`
	DataBase64     string `parquet:"data_base64,optional"`
	Metadata       string `parquet:"metadata,optional"`
	MetadataBase64 string `parquet:"metadata_base64,optional"`
	History        string `parquet:"history,dict"`
	Seal           bool   `parquet:"seal"`
	TimeMicros     int64  `parquet:"time,timestamp(microsecond)"`
}

// rowConverter formats a history once for consecutive events.
type rowConverter struct {
	history     api.HistoryID
	historyText string
}

// convertEvent makes target share memory with event.
func (c *rowConverter) convertEvent(target *row, event *api.Event) {
	if event.History != c.history {
		c.history, c.historyText = event.History, event.History.String()
	}
	target.Stream, target.ID, target.Type, target.History = event.Stream, event.ID, event.Type, c.historyText
	target.Version, target.Position, target.Cursor = int64(event.Version), int64(event.Position), int64(event.Cursor)
	target.Seal, target.TimeMicros = event.Seal, event.Time.UnixMicro()
	target.Data, target.DataBase64 = convertPayload(event.Data, event.Binary)
	target.Metadata, target.MetadataBase64 = convertPayload(event.Metadata, false)
}

func convertPayload(payload []byte, isBinary bool) (text, base64Text string) {
	if isBinary || !utf8.Valid(payload) {
		return "", base64.StdEncoding.EncodeToString(payload)
	}
	return unsafe.String(unsafe.SliceData(payload), len(payload)), ""
}

// EstimateBytes returns about the size of the uncompressed columns of events.
func EstimateBytes(events []api.Event) int {
	const fixedRowBytes = 80
	byteCount := fixedRowBytes * len(events)
	for index := range events {
		event := &events[index]
		byteCount += len(event.Stream) + len(event.ID) + len(event.Type) + len(event.Data) + len(event.Metadata)
	}
	return byteCount
}
