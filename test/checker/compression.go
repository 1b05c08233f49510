//go:build !race

package checker

import "github.com/klauspost/compress/gzip"

const compressionLevel = gzip.BestSpeed
