// Package core makes every decision of the consensus protocol, without I/O, goroutines or clocks.
package core
