package machine

import (
	"encoding/binary"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// appendStreamRequest appends the body of requestStream.
func appendStreamRequest(buffer []byte, request api.ReadStreamRequest, maxBytes int) []byte {
	buffer = binary.AppendVarint(bincodec.AppendBytes(buffer, request.Stream), int64(request.ResolveFrom()))
	buffer = bincodec.AppendBool(bincodec.AppendBool(bincodec.AppendBool(buffer, request.Backward), request.Stale), request.Wait)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(request.MinPosition)), uint64(request.History))
	return binary.AppendVarint(binary.AppendVarint(buffer, int64(request.Limit)), int64(maxBytes))
}

func decodeStreamRequest(body *bincodec.Reader) (_ api.ReadStreamRequest, maxBytes int, _ error) {
	return api.ReadStreamRequest{
		Stream: body.Text(), From: new(api.Version(body.Varint())),
		Backward: body.Bool(), Stale: body.Bool(), Wait: body.Bool(),
		MinPosition: api.Position(body.Uvarint()), History: api.HistoryID(body.Uvarint()),
		Limit: int(body.Varint()),
	}, int(body.Varint()), body.Finish()
}

// encodeStreamPage returns the response to requestStream. It omits Mirror, which no View sets.
func encodeStreamPage(page api.StreamPage) []byte {
	buffer := binary.AppendVarint(bincodec.AppendList(nil, page.Events, appendPageEvent), int64(page.LastVersion))
	return binary.AppendUvarint(bincodec.AppendBool(buffer, page.Sealed), uint64(page.History))
}

func decodeStreamPage(response []byte) (api.StreamPage, error) {
	reader := bincodec.NewReader(response)
	return api.StreamPage{
		Events: bincodec.ReadList(reader, readPageEvent), LastVersion: api.Version(reader.Varint()),
		Sealed: reader.Bool(), History: api.HistoryID(reader.Uvarint()),
	}, reader.Finish()
}

func appendPageEvent(buffer []byte, stored api.Event) []byte {
	buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, stored.ID), stored.Type)
	buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, stored.Data), stored.Metadata)
	buffer = bincodec.AppendBool(bincodec.AppendBool(buffer, stored.Binary), stored.Seal)
	buffer = binary.AppendVarint(bincodec.AppendBytes(buffer, stored.Stream), int64(stored.Version))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(stored.Position)), uint64(stored.History))
	buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(stored.Cursor)), stored.Time.UnixMicro())
	return bincodec.AppendBool(buffer, stored.EndsAppend)
}

// readPageEvent copies the payloads, so that an event does not retain the whole response.
func readPageEvent(reader *bincodec.Reader) api.Event {
	return api.Event{
		NewEvent: api.NewEvent{
			ID: reader.Text(), Type: reader.Text(),
			Data: append([]byte(nil), reader.Bytes()...), Metadata: append([]byte(nil), reader.Bytes()...),
			Binary: reader.Bool(), Seal: reader.Bool(),
		},
		Stream: reader.Text(), Version: api.Version(reader.Varint()),
		Position: api.Position(reader.Uvarint()), History: api.HistoryID(reader.Uvarint()),
		Cursor: api.Cursor(reader.Uvarint()), Time: time.UnixMicro(reader.Varint()).UTC(),
		EndsAppend: reader.Bool(),
	}
}
