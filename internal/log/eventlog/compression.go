package eventlog

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// minCompressibleBytes is the size below which a zstd frame rarely saves its own overhead.
const minCompressibleBytes = 96

// compressor compresses sections. It creates its zstd state on first use.
type compressor struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	scratch []byte
	// isPlain selects the Plain encoding.
	isPlain bool
}

// requireCodec panics on err, which only invalid constant options can cause.
func requireCodec[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// compress returns plain or its zstd frame, whichever is shorter. The result is valid until the next call.
func (c *compressor) compress(plain []byte) []byte {
	if c.isPlain || len(plain) < minCompressibleBytes {
		return plain
	}
	if c.encoder == nil {
		c.encoder = requireCodec(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(blockRowBytes), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true)))
	}
	c.scratch = c.encoder.EncodeAll(plain, c.scratch[:0])
	if len(c.scratch) < len(plain) {
		return c.scratch
	}
	return plain
}

func (c *compressor) appendSection(buffer, plain []byte) []byte {
	return bincodec.AppendBytes(binary.AppendUvarint(buffer, uint64(len(plain))), c.compress(plain))
}

// section is the stored form of one group of columns.
type section struct {
	plainBytes uint64
	stored     []byte
}

func readSection(reader *bincodec.Reader) section {
	return section{plainBytes: reader.Uvarint(), stored: reader.Bytes()}
}

// decompress returns the content of input, which is valid until the next call.
func (c *compressor) decompress(input section) ([]byte, error) {
	if input.plainBytes == uint64(len(input.stored)) {
		return input.stored, nil
	}
	if input.plainBytes > MaxEncodedBytes {
		return nil, bincodec.ErrMalformed
	}
	if c.decoder == nil {
		c.decoder = requireCodec(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxEncodedBytes)))
	}
	// Spare capacity lets the decoder use its faster, overlapping copies.
	const spareBytes = 64
	c.scratch = slices.Grow(c.scratch[:0], int(input.plainBytes)+spareBytes)
	return c.decoder.DecodeAll(input.stored, c.scratch)
}
