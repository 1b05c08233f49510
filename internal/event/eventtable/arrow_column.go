package eventtable

import (
	"encoding/binary"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

// arrowColumn has the buffers of one array. Unlike the library's builders, it keeps them from one batch to the next.
type arrowColumn struct {
	values  []byte
	offsets []int32
	// bits has the values of a boolean column, and the validity of an optional one.
	bits                    []byte
	bitCount, clearBitCount int
}

func (c *arrowColumn) reset() {
	*c = arrowColumn{values: c.values[:0], offsets: append(c.offsets[:0], 0), bits: c.bits[:0]}
}

func (c *arrowColumn) appendInteger(value int64) {
	c.values = binary.NativeEndian.AppendUint64(c.values, uint64(value))
}

func (c *arrowColumn) appendText(text string) {
	c.values = append(c.values, text...)
	c.offsets = append(c.offsets, int32(len(c.values)))
}

func (c *arrowColumn) appendOptionalText(text string) {
	c.appendBit(text != "")
	c.appendText(text)
}

func (c *arrowColumn) appendBit(isSet bool) {
	if c.bitCount%8 == 0 {
		c.bits = append(c.bits, 0)
	}
	if isSet {
		c.bits[c.bitCount/8] |= 1 << (c.bitCount % 8)
	} else {
		c.clearBitCount++
	}
	c.bitCount++
}

// viewArray returns an array that is valid until reset.
func (c *arrowColumn) viewArray(dataType arrow.DataType, length int) arrow.Array {
	bits, values := memory.NewBufferBytes(c.bits), memory.NewBufferBytes(c.values)
	buffers, nullCount := []*memory.Buffer{nil, values}, 0
	switch dataType.ID() {
	case arrow.BOOL:
		buffers[1] = bits
	case arrow.STRING:
		buffers = []*memory.Buffer{bits, memory.NewBufferBytes(arrow.Int32Traits.CastToBytes(c.offsets)), values}
		nullCount = c.clearBitCount
	}
	return array.MakeFromData(array.NewData(dataType, length, buffers, nil, nullCount, 0))
}
