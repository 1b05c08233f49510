// Package recoverypb is the generated code of the messages with which the members of a realm recover it.
package recoverypb

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
