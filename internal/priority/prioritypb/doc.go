// Package prioritypb is the generated code of the messages of package priority.
package prioritypb

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
