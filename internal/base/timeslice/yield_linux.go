package timeslice

import "golang.org/x/sys/unix"

// yieldThread makes a raw call, because an ordinary one would wake the runtime's monitor thread.
func yieldThread() { _, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
