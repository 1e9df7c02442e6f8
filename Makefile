# The everyday commands. Each installs the Debian packages that it lacks; CMake does the building.

PREFIX ?= /usr/local
PRESET ?= release
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
CASES ?=
# A compiler takes up to 1.5 GiB on the largest files, so memory bounds the jobs as well as cores.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { n = int($$2 / 1572864); print n < 1 ? 1 : n < cores ? n : cores }' /proc/meminfo)

# The audit upgrades from these: 0.3.0 to 0.7.0.
RELEASES ?= 792eef5 20f0a64 77715f5 3d2c0ce8 4456271c

BUILD := build/$(PRESET)
LAST := build/source-$(lastword $(RELEASES))
# Not every shell expands the ~ in PREFIX=~/x.
prefix := $(patsubst ~/%,$(HOME)/%,$(PREFIX))

# $(call compile,PACKAGE GROUPS,BENCHMARKS,TESTS)
define compile
	@tools/install-packages host build $(1)
	@cmake --preset $(PRESET) --log-level=WARNING -DGRACETREE_BUILD_BENCH=$(2) -DGRACETREE_BUILD_TESTS=$(3) $(CMAKE_FLAGS) >/dev/null
	@cmake --build $(BUILD) --parallel $(JOBS) -- -k 0
endef

# $(call copy_to_prefix,BUILD DIRECTORY). Only the copy uses sudo, and root's manifest would block the next one.
define copy_to_prefix
	@target="$(DESTDIR)$(prefix)"; \
	{ mkdir -p "$$target" 2>/dev/null && [ -w "$$target" ]; } || { echo "Using sudo to write to $$target"; as_root=sudo; }; \
	$$as_root env DESTDIR="$(DESTDIR)" cmake --install $(1) --prefix "$(prefix)"
	@find $(1)/install_manifest.txt ! -user "$$(stat --format %u $(1))" -delete
endef

.PHONY: help run build test cases audit bench install install-host deb format lint clean product everything
.NOTPARALLEL:

help: ## List these commands
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  make %-13s %s\n", $$1, $$2 }' Makefile

run: product ## Build, then run the main job, sized to this machine: through the agent and its log, and then with no disk
	@printf '\n== 1 of 2: readers classify packets while rules are replaced. Each change is flushed to disk first.\n\n'
	$(BUILD)/gracetree run --check inline harness/workloads/durable.toml
	@printf '\n== 2 of 2: the same in shared memory alone, with no disk. At "night", 90%% of the readers are idle.\n\n'
	$(BUILD)/gracetree run --check inline
	@printf '\nBoth runs passed. To load and change rules yourself, go on with docs/guide/getting-started.md.\n'

build: ## Build build/release/gracetree and build/release/gracetree-bench
	$(call compile,peers,ON,OFF)

test: everything ## Build and run all tests (PRESET=asan, tsan or checked for the other builds)
	ctest --preset $(PRESET) --parallel $(JOBS) $(CTEST_FLAGS)

cases: product ## Run the cases, which show bugs on real processes (needs root; CASES='NAME...' picks some)
	@tools/install-packages test cases
	tests/cases/run $(BUILD) $(CASES)

audit: everything ## Run the promise audit on this machine, and the long forms of the seeded suites
	@tools/install-packages cases
	$(foreach release,$(RELEASES),JOBS=$(JOBS) tools/build-audit-clients $(release) build/audit-$(release) &&) true
	tools/install-release $(lastword $(RELEASES)) $(LAST)-installed
	harness/audit/run $(BUILD) $(RELEASES:%=--earlier build/audit-%); audit=$$?; \
	  PREVIOUS_PREFIX=$(CURDIR)/$(LAST)-installed harness/audit/suites $(BUILD) && exit $$audit

bench: build ## Compare gracetree with its peers, and with the last release (the day with faults needs root)
	@tools/install-packages bench
	mkdir -p $(LAST) && git archive $(lastword $(RELEASES)) | tar -x -C $(LAST)
	$(MAKE) -C $(LAST) build PRESET=release CMAKE_FLAGS=
	$(LAST)/build/release/gracetree-wide
	$(BUILD)/gracetree-wide
	$(BUILD)/gracetree-scale-counts
	$(BUILD)/gracetree-bench-compat --benchmark_min_time=0.1
	bench/scripts/sweep $(LAST)/build/release/gracetree $(BUILD)/gracetree
	bench/scripts/run $(BUILD) --baseline $(LAST)/build/release
	bench/day/run $(LAST)/build/release
	bench/day/run $(BUILD)
	$(BUILD)/gracetree-sim day --worldwide --seconds 10

install: product ## Install programs, libraries, headers, CMake and pkg-config files under PREFIX
	$(call copy_to_prefix,$(BUILD))

install-host: ## Install the host library alone, which needs only hwloc
	@tools/install-packages host
	cmake --preset host --log-level=WARNING $(CMAKE_FLAGS)
	cmake --build build/host --parallel $(JOBS)
	$(call copy_to_prefix,build/host)

deb: product ## Make a Debian package in dist/
	@tools/install-packages package
	@rm -f dist/gracetree_*.deb
	cpack --config $(BUILD)/CPackConfig.cmake -B dist

format: ## Format all code
	tools/sources | xargs clang-format -i

lint: everything ## Check formatting, and run clang-tidy, shellcheck and flake8
	@tools/install-packages ci
	tools/lint $(BUILD)

clean: ## Remove everything built
	rm -rf build dist

product:
	$(call compile,,OFF,OFF)

everything:
	$(call compile,peers test,ON,ON)
