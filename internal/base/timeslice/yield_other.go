//go:build !linux

package timeslice

import "runtime"

// yieldThread lets the Go client, which imports the block decoder, build on other systems. Nodes run only on Linux.
func yieldThread() { runtime.Gosched() }
