// Package chunkstorepb is the generated code of the messages of package chunkstore.
package chunkstorepb

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
