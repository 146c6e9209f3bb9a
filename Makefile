# Entry points. Each installs the Debian packages that it needs and are missing, as root or through sudo.
#
#   make build        build/release/bin/seqlink and the other programs
#   make demo         the smoke workload on a local cluster
#   make test         all tests, linters, sanitizers and fuzzers; STAGES="release lint" selects some
#   make lint         formatter checks and linters
#   make upgrade-test upgrades running clusters of the last release, which it builds from the Git history
#   make audit        the independent check of the guarantees; needs root
#   make power-loss   power losses of a QEMU guest on ext4, XFS and btrfs; x86-64 only
#   make benchmark    the benchmarks behind the documented figures
#   make package      build/release/seqlink_VERSION_ARCHITECTURE.deb
#   make clean        removes build/

JOBS ?= $(shell nproc)
export JOBS
BUILD := cmake --build --preset release --parallel $(JOBS)
RUFF := build/tools/bin/ruff

.PHONY: build demo test lint upgrade-test audit power-loss benchmark package clean build-all test-packages
.NOTPARALLEL:

build:
	@scripts/install-packages.sh build
	cmake --preset release --log-level WARNING -DSEQLINK_BUILD_TESTS=OFF
	$(BUILD) --target programs

demo:
	@scripts/install-packages.sh build
	@mkdir -p build
	@echo "Building, which takes a few minutes the first time. The output goes to build/demo-build.log."
	@$(MAKE) --no-print-directory build >build/demo-build.log 2>&1 || { cat build/demo-build.log; exit 1; }
	build/release/bin/seqlink bench workloads/smoke.toml
	@echo
	@echo "Next, start a cluster of your own: build/release/bin/seqlink cluster up"

test: test-packages $(RUFF)
	scripts/test.sh $(STAGES)

lint: build-all $(RUFF)
	scripts/lint.sh

upgrade-test: build-all
	scripts/test-upgrade.sh

audit: build-all
	scripts/audit.sh

power-loss: build
	@scripts/install-packages.sh power-loss
	python3 -B tests/power_loss/run_power_loss.py --jobs $(JOBS)

benchmark: build-all
	@scripts/install-packages.sh benchmark
	scripts/benchmark.sh

package: build
	$(BUILD) --target package

clean:
	rm -rf build

build-all: test-packages
	cmake --preset release --log-level WARNING
	$(BUILD)

test-packages:
	@scripts/install-packages.sh build test

$(RUFF):
	scripts/install-ruff.sh build/tools
