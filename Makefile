# Building needs only Go. Changing or testing the web pages also needs Node.js 20.
# Tools are pinned here and in web/package.json, and fetched on first use.
STATICCHECK := honnef.co/go/tools/cmd/staticcheck@v0.8.2
PROMTOOL := github.com/prometheus/prometheus/cmd/promtool@v0.316.0
GENERATORS := github.com/bufbuild/buf/cmd/buf@v1.75.0 \
	google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12 \
	connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1
TOOLS := $(CURDIR)/bin/tools
WEB_TOOLS := web/node_modules/.package-lock.json

# Extra flags for `make quick`, a pattern that picks some of `make test-all`, and how long `make fuzz` spends on each target.
TESTFLAGS ?=
ONLY ?=
FUZZTIME ?= 10s

# How often `make figures` runs each case.
RUNS ?= 3

# What `make release` builds for.
PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64

.PHONY: build release figures quick check-deploy web test test-all lint lint-go lint-web lint-scripts typecheck generate fuzz planted known-bugs

# Without cgo the cache of a base node's index is on Go's heap, where the memory limit counts it (journal/decisions/059).
build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/kestrel ./cmd/kestrel-lab

# Writes an archive for each platform into bin/release, named by the tag or commit. SHA256SUMS comes last, once all are whole.
# The program's version comes from git, even where GOFLAGS turns that off.
release:
	rm -rf bin/release
	set -e; version=$$(git describe --tags --match 'v*' --always --dirty); \
	for platform in $(PLATFORMS); do \
		name=kestrel-$$version-$$platform; \
		CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -buildvcs=true -trimpath -o bin/release/$$name/ ./cmd/kestrel; \
		git archive HEAD LICENSE README.md CHANGELOG.md SECURITY.md docs deploy | tar -xf - -C bin/release/$$name; \
		tar -czf bin/release/$$name.tar.gz -C bin/release $$name; \
		rm -r bin/release/$$name; \
	done
	cd bin/release && $$(command -v sha256sum || echo shasum -a 256) *.tar.gz >SHA256SUMS

# Runs the headline benchmarks, for hours, and writes the table and the plot of docs/performance.md. See lab/figures/README.md.
figures: build
	go -C lab/peers build -o "$(CURDIR)/bin/" .
	go run ./lab/figures -commit "$$(git describe --always --dirty)" -only '$(ONLY)' -runs $(RUNS)

# The built pages are committed. Run this after changing anything under web/src.
web: $(WEB_TOOLS)
	cd web && npm run build

$(WEB_TOOLS): web/package-lock.json
	cd web && npm ci

# The inner loop, for under a minute on two cores: the packages that decide things, without
# their long searches. `go test -short ./...` runs all that starts no cluster, in some minutes.
QUICK := ./client ./protocol ./cmd/... ./internal/kit/... ./internal/rules/... \
	./internal/sequencer/... ./internal/gateway ./internal/rpc/fair \
	./internal/raft/core ./internal/raft/recovery ./internal/raft/wire \
	./internal/light ./internal/replay ./internal/wallet/... ./internal/tariff ./lab/scenario ./lab/bench/audit
LONG_SEARCHES := TestRandomHistories|TestEveryInterleaving|TestTheWayOutStaysOpen

# Some of them mostly wait, so more run at once than there may be cores.
quick:
	go test -short -p 4 -skip '$(LONG_SEARCHES)' $(TESTFLAGS) $(QUICK)

# What a small machine passes in minutes, with only Go: `quick`, and a real cluster for each kind of traffic and fault.
test: quick
	go test ./test -timeout 1h -run '^($(shell paste -sd '|' lab/ci/basic.txt))$$' $(TESTFLAGS)

# Every test: Go's, with the long searches and the drills, the pages' and the Python checker's. lab/ci/plan.go says how each is run.
test-all: $(WEB_TOOLS)
	go run ./lab/ci -only '$(ONLY)'

lint: lint-go lint-web lint-scripts

# Fails if web/dist is stale, too.
lint-web: $(WEB_TOOLS)
	cd web && npm run check

lint-scripts:
	ruff check --no-cache lab/checker
	shellcheck .ci/* $$(git ls-files '*.sh')

typecheck: $(WEB_TOOLS)
	cd web && npx tsc
	cd lab/checker && mypy --cache-dir /dev/null

# Vet's findings go to standard error. Its standard output is empty, and Go 1.26
# complains at length if that is a file which make has opened for appending.
lint-go:
	@unformatted=$$(gofmt -l .); [ -z "$$unformatted" ] || { echo "run gofmt on: $$unformatted"; exit 1; }
	go vet ./... >/dev/null
	GOOS=darwin go vet ./... >/dev/null
	GOOS=windows go build ./client ./protocol
	GOOS=linux GOARCH=arm go build ./client ./gate ./protocol ./proto/... ./examples/...
	go run $(STATICCHECK) ./...
	go run ./lab/lint ./...
	cd internal/lanes/gen && go vet ./... >/dev/null && go run $(STATICCHECK) ./...
	cd lab/peers && go vet ./... >/dev/null && go run $(STATICCHECK) ./...

generate: $(WEB_TOOLS)
	for tool in $(GENERATORS); do GOBIN="$(TOOLS)" go install $$tool || exit; done
	cd proto && PATH="$(TOOLS):$$PATH" buf generate
	cd internal && PATH="$(TOOLS):$$PATH" buf generate
	cd web && "$(TOOLS)/buf" generate && npm run build

# Checks the alerts, and the systemd unit if systemd is here. The unit's program need
# not be installed, so a copy that names another is checked. Any warning is a failure.
check-deploy:
	go run $(PROMTOOL) check config --syntax-only deploy/prometheus/prometheus.yml
	go run $(PROMTOOL) check rules --lint-fatal deploy/prometheus/alerts.yml
	go run $(PROMTOOL) test rules deploy/prometheus/alerts_test.yml
	@command -v systemd-analyze >/dev/null || { echo "no systemd here: the unit was not checked"; exit 0; }; \
	mkdir -p bin && sed 's|/usr/local/bin/kestrel|/bin/true|' deploy/systemd/kestrel@.service >bin/kestrel@.service && \
	systemd-analyze verify --recursive-errors=no bin/kestrel@.service && echo "the systemd unit is valid"

# Runs the tests of open bugs, which are expected to fail, and says which still do. ONLY=D13 picks one.
known-bugs: $(WEB_TOOLS)
	go run ./lab/ci -only '^known bug $(ONLY)'

# Builds kestrel with each bug in lab/planted, and shows what catches it. Needs git.
planted:
	go run ./lab/planted

# Go fuzzes one target at a time.
fuzz:
	@for package in $$(go list ./...); do \
		for target in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			echo "$$package $$target"; \
			go test -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZTIME) $$package || exit; \
		done; \
	done
