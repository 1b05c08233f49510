// Package system tests whole realms in the deterministic simulator: consensus,
// the store on its storage engine, log transfer, shipping and the orchestrator.
//
// The decisions are production code. The goroutines and sockets around them are
// replaced by events: a server stands for package store, a shipper for package
// shipping, and a planner for package orchestrator. A history is an independent
// model of one realm, with which every applied event and every answer is compared.
//
// To run a range of seeds, or to see the log of one:
//
//	go test ./test/simulation/system -run RandomFaults -simulation.seed 5000 -simulation.count 1000
//	go test ./test/simulation/system -run RandomFaults -simulation.seed 5123 -simulation.count 1 -simulation.trace -v
package system
