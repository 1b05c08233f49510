// Package builds checks the build orchestrator against an oracle, in a seeded simulation of headquarters and some sites.
//
// Each realm has the production orchestrator, state machine, log transfer and export filter, but no consensus and no
// job processes. The orchestrators run in a synctest bubble. Their appends block until the simulation commits them,
// one at a time, so the seed decides every order. The exception is the feature placed_mirrors, whose concurrent reads
// can end in another order: repeat such a seed with -count.
//
// The oracle (oracle_test.go) computes the state of a partition from the facts in the realms' logs, without an index, a
// cache or any code of the scheduler. checks_test.go compares each answer with it, and convergence_test.go requires
// that the partitions equal a build from scratch once the faults have stopped.
//
//	go test ./test/simulation/builds -run RandomPipelines -simulation.seed 7 -simulation.count 1
package builds
