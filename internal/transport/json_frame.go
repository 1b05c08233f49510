package transport

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
)

// WriteJSONFrame writes prefix, the 16-bit length of the JSON encoding of message,
// and that encoding, in one call of writer.Write. It is the framing of handshakes.
func WriteJSONFrame(writer io.Writer, prefix []byte, message any) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	if len(body) > math.MaxUint16 {
		return fmt.Errorf("handshake message has %d bytes; the limit is %d", len(body), math.MaxUint16)
	}
	_, err = writer.Write(append(binary.BigEndian.AppendUint16(prefix, uint16(len(body))), body...))
	return err
}

// ReadJSONFrame decodes into message what WriteJSONFrame wrote after its prefix. It reads no byte beyond the frame.
func ReadJSONFrame(reader io.Reader, message any) error {
	var length uint16
	if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
		return err
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(reader, body); err != nil {
		return err
	}
	return json.Unmarshal(body, message)
}
