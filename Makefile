GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
NESTED_MODULES := $(dir $(wildcard benchmarks/*/go.mod examples/*/go.mod experiments/*/go.mod))

# By default, the race detector remaps the shadow memory of each allocation above 64 KiB. In a virtual machine,
# the resulting page faults take most of the time of tests with large events. This setting overwrites it instead.
export GORACE ?= clear_shadow_mmap_threshold=67108864

.PHONY: build
build:
	CGO_ENABLED=0 go build -trimpath -o bin/realmlog ./cmd/realmlog

# TEST_FLAGS=-race enables the race detector, which needs a C compiler. A simulation has one goroutine and runs without it.
# -count=1 disables the test cache, which does not see the binary that tests build.
# Package tests use all cores, so the tests on processes follow them. The fault suite checks response times, so it runs alone.
# The race detector of Go 1.26.8 crashes when two goroutines of a synctest bubble receive from expired timers at once.
SYNCTEST_ENVIRONMENT := $(if $(filter -race,$(TEST_FLAGS)),GOTOOLCHAIN=go1.27.3)
# These packages take half of the CPU time of all package tests, and run in virtual time.
ORCHESTRATOR_PATTERN := /internal/orchestrator(/scheduler|/jobspec|/model)?$$
.PHONY: test test-packages test-orchestrator test-processes test-fault test-simulation test-modules
test: test-packages test-orchestrator test-processes test-fault test-simulation test-modules
# Each package runs one test per core. More packages at once starve the in-process realms beyond their timeouts.
test-packages:
	$(SYNCTEST_ENVIRONMENT) go test -p 6 -count=1 -timeout 60m $(TEST_FLAGS) $$(go list ./... | grep -v -E -e /realmlog/test/ -e '$(ORCHESTRATOR_PATTERN)')
test-orchestrator:
	$(SYNCTEST_ENVIRONMENT) go test -count=1 -timeout 80m $(TEST_FLAGS) $$(go list ./... | grep -E '$(ORCHESTRATOR_PATTERN)')
test-processes:
	$(SYNCTEST_ENVIRONMENT) go test -count=1 -timeout 60m $(TEST_FLAGS) $$(go list ./test/... | grep -v -e /test/simulation -e '/test/fault$$')
test-fault:
	go test -count=1 -timeout 60m $(TEST_FLAGS) ./test/fault
test-simulation:
	go test -timeout 80m $(filter-out -race,$(TEST_FLAGS)) ./test/simulation/...
	go test -timeout 60m $(filter-out -race,$(TEST_FLAGS)) ./internal/orchestrator -remote-mirrors
test-modules:
	for module in $(NESTED_MODULES); do go test -C $$module $(TEST_FLAGS) ./... || exit 1; done

# For daily work: the tests of the packages that have changed since their last success, and the commands of the README on real processes.
.PHONY: test-quick
test-quick:
	go vet ./...
	go test $$(go list ./... | grep -v /realmlog/test/) ./test/architecture ./test/checker
	go test -count=1 ./test/greenhouse ./test/interfaces

# Runs all packages at once, with twice the fleets. A test can then exceed a timeout, but a wrong answer is still a bug.
.PHONY: test-overloaded
test-overloaded:
	GOMAXPROCS=$$((2 * $$(nproc))) $(SYNCTEST_ENVIRONMENT) go test -count=1 -timeout 0 $(TEST_FLAGS) $$(go list ./... | grep -v /test/simulation)

# Shows each known issue of the README, and each stop of docs/limits.md. A test fails if its bug is gone.
.PHONY: test-known-issues
test-known-issues:
	go test -count=1 -v -run '^TestKnownIssue' $$(grep -rl --include='*_test.go' '^func TestKnownIssue' ./api ./client ./internal ./test | sed 's|/[^/]*$$||' | sort -u)

.PHONY: lint
lint:
	CGO_ENABLED=0 GOOS=darwin go build ./client
	for architecture in $(DIST_ARCHITECTURES); do CGO_ENABLED=0 GOARCH=$$architecture go vet ./cmd/... ./client/... && CGO_ENABLED=0 GOARCH=$$architecture go build -o /dev/null ./cmd/realmlog || exit 1; done
	for module in . $(NESTED_MODULES); do (cd $$module && go vet ./... && $(GOLANGCI_LINT) run ./...) || exit 1; done

# Builds the earlier releases that can still connect, from the git history. The tests of upgrades are skipped without them.
FORMAT2_RELEASE := 95c02e40747c04703379aa37b37937c802d66205
FORMAT3_RELEASE := 1fa8921f51f0fe1bcf8b5bec6e2ed5976b5424a6
.PHONY: build-release
build-release: .tools/release/$(FORMAT2_RELEASE)/realmlog .tools/release/$(FORMAT3_RELEASE)/realmlog
	ln -sf $(FORMAT2_RELEASE)/realmlog .tools/release/realmlog-format2
	ln -sf $(FORMAT3_RELEASE)/realmlog .tools/release/realmlog-format3
.tools/release/%/realmlog:
	mkdir -p $(@D)/source
	git archive --output $(@D)/source/source.tar $*
	tar -C $(@D)/source -xf $(@D)/source/source.tar
	CGO_ENABLED=0 go build -C $(@D)/source -trimpath -buildvcs=false -o ../realmlog ./cmd/realmlog
	rm -r $(@D)/source

# A shallow checkout lacks those commits, which is reported but is no failure.
.PHONY: build-release-if-available
build-release-if-available:
	@if git cat-file -e '$(FORMAT2_RELEASE)^{commit}' 2>/dev/null; then $(MAKE) build-release; else \
		echo 'WARNING: UPGRADES ARE NOT TESTED. This checkout lacks commit $(FORMAT2_RELEASE); fetch its full history.' >&2; fi

# Compares realmlog with NATS JetStream and etcd. PEERS_FLAGS=--help lists the flags.
.PHONY: bench-peers build-peers
bench-peers: build-peers
	@.tools/peers/bench-peers $(PEERS_FLAGS)
build-peers: build .tools/peers/nats-server .tools/peers/etcd
	CGO_ENABLED=0 go build -C benchmarks/peers -o ../../.tools/peers/bench-peers .

# Compares the MQTT ingestion with that of NATS JetStream. MQTT_FLAGS=--help lists the flags.
.PHONY: bench-mqtt
bench-mqtt: build .tools/peers/nats-server
	CGO_ENABLED=0 go build -C benchmarks/peers -o ../../.tools/peers/bench-mqtt ./mqtt
	@.tools/peers/bench-mqtt $(MQTT_FLAGS)
.tools/peers/nats-server: SERVER_PACKAGE := github.com/nats-io/nats-server/v2
.tools/peers/etcd: SERVER_PACKAGE := go.etcd.io/etcd/server/v3
.tools/peers/nats-server .tools/peers/etcd: benchmarks/peers/servers.mod
	CGO_ENABLED=0 GOWORK=off go build -C benchmarks/peers -modfile servers.mod -o ../../$@ $(SERVER_PACKAGE)

# Runs the fault suite with new seeds. `go doc ./test/fault` describes SOAK_FLAGS.
SOAK_FLAGS ?= -count 5 -duration 2m
.PHONY: soak soak-fault
soak: soak-fault
soak-fault:
	go test ./test/fault -run TestSoak -v -timeout 0 -failfast $(SOAK_FLAGS)

# Holds each lasting fault for each role of a node, at a site and at headquarters. `make test` runs a selection.
# The full disks need a mount namespace. LASTING_FAULTS=no_space/leader selects cases.
.PHONY: test-lasting-faults
test-lasting-faults:
	unshare -rm go test ./test/fault -run 'LastingFaults/$(LASTING_FAULTS)' -v -count 1 -timeout 0 $(TEST_FLAGS) -all-lasting-faults

# Checks every promise with TLS, through every interface and under every class of faults.
# The classes duplicate and restore need fleets of their own, without TLS.
AUDIT_FLAGS ?= -duration 2m
.PHONY: audit
audit:
	go test ./test/fault -run TestSoak -v -count 1 -timeout 0 -sites 2 -extended-rate 60 \
		-faults kill,pause,disk,partition,outage,clock,worker,revoke,link,member $(AUDIT_FLAGS)
	go test ./test/fault -run TestSoak -v -count 1 -timeout 0 -sites 2 -faults duplicate,kill,disk,outage,link $(AUDIT_FLAGS)
	go test ./test/fault -run TestSoak -v -count 1 -timeout 0 -sites 2 -nodes 3 -rate 30 -build-rate 2 \
		-faults restore,kill,pause,disk,partition,outage $(AUDIT_FLAGS)
	go test ./test/fault -run TestSoak -v -count 1 -timeout 0 -sites 2 -nodes 3 -hq-storage-nodes 2 -retention -group-members 3 \
		-extended-rate 15 -rate 30 -batch-events 200 -faults kill,pause,disk,partition,outage,link $(AUDIT_FLAGS)
	go test ./test/fault -run TestSoak -v -count 1 -timeout 0 -sites 2 -random-topology=false -seed 1 -required-counts unroutable_append/owner_unreachable \
		-faults kill,pause,disk,partition,outage,clock,worker,link $(AUDIT_FLAGS)
	go test ./test/e2e -run TestRandomOperations -v -count 1 -timeout 0 -operations.duration 2m

.PHONY: lint-python
lint-python:
	ruff check examples python test
	ruff format --check examples python test
	mypy --strict examples
	mypy --strict --ignore-missing-imports python/realmlog test/analytics/read_table.py test/analytics/python/job.py test/kafka

.PHONY: soak-simulation
soak: soak-simulation
soak-simulation:
	go test -timeout 0 -p 1 ./test/simulation/... -simulation.seed $$(date +%s)00000 -simulation.count $(or $(SEED_COUNT),10000)

RELEASE ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
DIST_DIR ?= dist
DIST_ARCHITECTURES ?= amd64 arm64 arm

# One archive per architecture, with the binary, the manual and the files that it links to.
.PHONY: dist
dist:
	set -e; for architecture in $(DIST_ARCHITECTURES); do \
		name=realmlog-$(RELEASE)-linux-$$architecture; \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$architecture go build -trimpath \
			-ldflags '-X github.com/kolvana/realmlog/internal/cli.release=$(RELEASE)' -o "$(DIST_DIR)/$$name/realmlog" ./cmd/realmlog; \
		cp -R --parents README.md CHANGELOG.md deploy docs journal examples python api/realmlogv1/*.proto \
			benchmarks/README.md benchmarks/catchup.gnuplot experiments/derived-id-filters test/README.md test/compat/README.md "$(DIST_DIR)/$$name/"; \
		tar -C "$(DIST_DIR)" --owner=0 --group=0 -czf "$(DIST_DIR)/$$name.tar.gz" "$$name"; \
		rm -r "$(DIST_DIR)/$$name"; \
	done
	cd "$(DIST_DIR)" && sha256sum realmlog-$(RELEASE)-linux-*.tar.gz > SHA256SUMS

# The console is embedded without a build step. Node.js is needed only to check it.
CONSOLE_DIR := internal/server/console
.PHONY: lint-console test-browser
lint-console: $(CONSOLE_DIR)/node_modules/.package-lock.json
	npm --prefix $(CONSOLE_DIR) run lint
$(CONSOLE_DIR)/node_modules/.package-lock.json: $(CONSOLE_DIR)/package-lock.json
	npm --prefix $(CONSOLE_DIR) ci --ignore-scripts --no-audit --no-fund

# Needs chromium on PATH, or the path of a Chromium or Chrome in REALMLOG_TEST_BROWSER.
test-browser:
	go test -tags browser -count=1 $(TEST_FLAGS) ./test/browser

# Needs pyarrow, duckdb, pip and setuptools in python3, or in the interpreter that REALMLOG_TEST_PYTHON names.
.PHONY: test-analytics
test-analytics:
	go test -tags analytics -count=1 $(TEST_FLAGS) ./test/analytics

# Needs promtool, from Prometheus.
.PHONY: test-alerts
test-alerts:
	promtool test rules test/monitoring/alerts_test.yaml

# Prints each operation through each client interface. INTERFACES_FLAGS='-cells sensor/replay' selects cells.
.PHONY: bench-interfaces
bench-interfaces:
	@go test ./test/interfaces -run '^$$' -bench Interfaces -benchtime 1x $(INTERFACES_FLAGS)

# Runs nodes with 4 cores and 2 GiB in new cgroups below the directory CGROUP.
.PHONY: bench-memory
bench-memory:
	@go test ./test/interfaces -run '^$$' -bench MemoryLimit -benchtime 1x -memory-cgroup $(or $(CGROUP),$(error CGROUP must name a cgroup directory))
