// Package timeslice keeps long computations from delaying the threads of live requests.
package timeslice

import "golang.org/x/sys/unix"

// Yield lets the threads that wait for the caller's core run. Bulk work calls it
// every few hundred microseconds, and never under a lock that live work needs.
//
// Linux often queues a woken thread behind a running one although other cores are
// idle, and then lets the running one finish its time slice of up to 6 ms. An append
// is a chain of about ten such wakeups. See journal/catch-up-interference.md.
//
// The call is raw, because an ordinary one would wake the runtime's monitor thread.
func Yield() { _, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
