// Package fault runs the recorded load of package traffic on real processes under
// seeded random faults, and checks the history with package checker.
//
// Without flags it runs short, fixed plans. With -duration, TestSoak runs one plan from the flags:
//
//	go test ./test/fault -run TestSoak -v -timeout 0 -duration 1h
//
// With -upgrade-from, an earlier binary starts the fleet and is replaced under load. The class
// "full" mounts a small file system for each node, so its command needs the prefix `unshare -rm`.
//
// TestServiceResumesDuringLastingFaults holds each fault for 30 s instead; `make test-lasting-faults` runs all its cases.
//
// A seed fixes the topology and the sequence of faults, but not the timing of
// processes. A failed run keeps its history; REALMLOG_TEST_KEEP=1 also keeps logs and data.
package fault
