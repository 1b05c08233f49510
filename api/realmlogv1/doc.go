// Package realmlogv1 is the generated code of the gRPC API. Go applications use package client instead.
package realmlogv1

//go:generate go run -C .. github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
