// Package core makes every decision of the consensus protocol, without I/O,
// goroutines or clocks. The production driver and the simulator both run it.
//
// A caller serializes all use of a Core, in steps of this form:
//
//	core.Advance(monotonic, wall)
//	core.Receive(...)       // or any other inputs, or none when a timer fires
//	output := core.Flush()  // send its messages and fail its proposals
//
// The caller pulls slow work when Output announces it, so that a group is
// whatever arrived during the previous one: a WAL record with TakeWrite and
// FinishWrite, and work for the state machine with TakeTask and FinishTask.
//
// The types peerTable, recovery and proposalQueue own their state and have no reference
// to the Core, which passes their decisions to Raft, the WAL and the network.
package core
