//go:build race

package checker

import "github.com/klauspost/compress/gzip"

// With the race detector, the one compressor of a section is slower than the load, whose calls would queue for it.
const compressionLevel = gzip.NoCompression
