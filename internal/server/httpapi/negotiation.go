package httpapi

import (
	"bytes"
	"cmp"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/kolvana/realmlog/internal/base/bufferpool"
)

// minCompressedBytes is the size of a response below which compression saves no packet.
const minCompressedBytes = 1400

// findQuality returns the q value that the header name of request gives to item, or 0 if it does not list item.
func findQuality(request *http.Request, name, item string) float64 {
	for listed := range strings.SplitSeq(strings.Join(request.Header.Values(name), ","), ",") {
		if value, parameters, _ := mime.ParseMediaType(listed); value == item {
			quality, _ := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64)
			return quality
		}
	}
	return 0
}

func acceptsMediaType(request *http.Request, mediaType string) bool {
	return request.Method == http.MethodGet && findQuality(request, "Accept", mediaType) > 0
}

func acceptsEventStream(request *http.Request) bool {
	return acceptsMediaType(request, "text/event-stream")
}

// contentEncoding is a value of Content-Encoding, or empty for none. No encoding
// keeps state while it waits for the client, so a stalled reader holds only its page.
type contentEncoding string

const (
	encodingZstd contentEncoding = "zstd"
	encodingGzip contentEncoding = "gzip"
)

// negotiateEncoding selects the encoding of the response and sets its headers. Of encodings with equal quality, it selects the first.
func negotiateEncoding(writer http.ResponseWriter, request *http.Request, encodings ...contentEncoding) (selected contentEncoding) {
	var bestQuality float64
	for _, encoding := range encodings {
		if quality := findQuality(request, "Accept-Encoding", string(encoding)); quality > bestQuality {
			selected, bestQuality = encoding, quality
			writer.Header().Set("Content-Encoding", string(encoding))
		}
	}
	writer.Header().Set("Vary", "Accept, Accept-Encoding")
	return selected
}

var loadZstdEncoder = sync.OnceValue(func() *zstd.Encoder {
	// Only an invalid option fails.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10))
	return encoder
})

func newGzipWriter(output io.Writer) io.WriteCloser {
	// Only an invalid level fails.
	compressor, _ := gzip.NewWriterLevel(output, gzip.StatelessCompression)
	return compressor
}

// compressAndRecycle exchanges a buffer of the pool for one with a zstd frame or gzip member. The encoding must not be empty.
func (e contentEncoding) compressAndRecycle(plain *[]byte) *[]byte {
	defer bufferpool.Put(plain)
	estimatedBytes := len(*plain) / 4
	if e == encodingZstd {
		buffer := bufferpool.Get(estimatedBytes)
		*buffer = loadZstdEncoder().EncodeAll(*plain, (*buffer)[:0])
		return buffer
	}
	return fillBuffer(estimatedBytes, func(output io.Writer) {
		compressor := newGzipWriter(output)
		_, _ = compressor.Write(*plain)
		_ = compressor.Close()
	})
}

// fillBuffer returns a buffer of the pool with the output of write.
func fillBuffer(estimatedBytes int, write func(io.Writer)) *[]byte {
	buffer := bufferpool.Get(estimatedBytes)
	output := bytes.NewBuffer((*buffer)[:0])
	write(output)
	*buffer = output.Bytes()
	return buffer
}
