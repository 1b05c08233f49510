GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
NESTED_MODULES := $(dir $(wildcard benchmarks/*/go.mod experiments/*/go.mod))

.PHONY: build
build:
	CGO_ENABLED=0 go build -trimpath -o bin/realmlog ./cmd/realmlog

# TEST_FLAGS=-race enables the race detector, which needs a C compiler. A simulation has one goroutine and runs without it.
# -count=1 disables the test cache, which does not see the binary that tests build.
# The fault suite checks response times, so it does not share the cores with other packages.
.PHONY: test
test:
	go test -count=1 -timeout 60m $(TEST_FLAGS) $$(go list ./... | grep -v -e /test/simulation -e '/test/fault$$')
	go test -count=1 -timeout 60m $(TEST_FLAGS) ./test/fault
	go test -timeout 60m $(filter-out -race,$(TEST_FLAGS)) ./test/simulation/...
	for module in $(NESTED_MODULES); do go test -C $$module $(TEST_FLAGS) ./... || exit 1; done

.PHONY: lint
lint:
	for module in . $(NESTED_MODULES); do (cd $$module && go vet ./... && $(GOLANGCI_LINT) run ./...) || exit 1; done

# Compares realmlog with NATS JetStream and etcd. PEERS_FLAGS=--help lists the flags.
.PHONY: bench-peers build-peers
bench-peers: build-peers
	@.tools/peers/bench-peers $(PEERS_FLAGS)
build-peers: build .tools/peers/nats-server .tools/peers/etcd
	CGO_ENABLED=0 go build -C benchmarks/peers -o ../../.tools/peers/bench-peers .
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

# Checks every promise with TLS, through every interface and under every class of faults.
AUDIT_FLAGS ?= -duration 2m
.PHONY: audit
audit:
	go test ./test/fault -run TestSoak -v -count 1 -timeout 0 -sites 2 -extended-rate 60 \
		-faults kill,pause,disk,partition,outage,clock,worker,link,member $(AUDIT_FLAGS)

.PHONY: lint-python
lint-python:
	ruff check examples
	ruff format --check examples
	mypy --strict examples

.PHONY: soak-simulation
soak: soak-simulation
soak-simulation:
	go test -timeout 0 -p 1 ./test/simulation/... -run RandomFaults -simulation.seed $$(date +%s)00000 -simulation.count $(or $(SEED_COUNT),10000)

RELEASE ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
DIST_DIR ?= dist
DIST_ARCHITECTURES ?= amd64 arm64

# One archive per architecture, with the binary, the changelog, deploy/ and docs/.
.PHONY: dist
dist:
	set -e; for architecture in $(DIST_ARCHITECTURES); do \
		name=realmlog-$(RELEASE)-linux-$$architecture; \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$architecture go build -trimpath \
			-ldflags '-X github.com/kolvana/realmlog/internal/cli.release=$(RELEASE)' -o "$(DIST_DIR)/$$name/realmlog" ./cmd/realmlog; \
		cp -R CHANGELOG.md deploy docs "$(DIST_DIR)/$$name/"; \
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

# Prints each operation through each client interface. INTERFACES_FLAGS='-cells sensor/replay' selects cells.
.PHONY: bench-interfaces
bench-interfaces:
	@go test ./test/interfaces -run '^$$' -bench Interfaces -benchtime 1x $(INTERFACES_FLAGS)

# Runs nodes with 4 cores and 2 GiB in new cgroups below the directory CGROUP.
.PHONY: bench-memory
bench-memory:
	@go test ./test/interfaces -run '^$$' -bench MemoryLimit -benchtime 1x -memory-cgroup $(or $(CGROUP),$(error CGROUP must name a cgroup directory))
