# Needs Rust, Python 3.11 or later, make and a C compiler. Everything else is installed into .venv.

PYTHON ?= python3
IMAGE ?= tailcut
BIN := .venv/bin
PHOTO_DEMO := .venv/demo-photos
DEMO_MODEL := timm/resnet18.a1_in1k
CORES := $(shell nproc)
# Releases 0.6.0 and 0.5.0, from which upgrades are tested, then 0.4.0 and 0.3.0, whose stores must still open.
RELEASE_0_6 := db498c4a
PREVIOUS := 68a94b86
RELEASE_0_4 := 5ad347da
OLDEST := 7f21f53
EARLIER := .venv/0.6/$(RELEASE_0_6) .venv/previous/$(PREVIOUS) .venv/0.4/$(RELEASE_0_4) .venv/oldest/$(OLDEST)
UV_VERSION := 0.14.0
DENY_VERSION := 0.22.3
SOURCES := $(shell find crates lab -name '*.rs' -o -name '*.proto' -o -name '*.html' -o -name '*.css' -o -name '*.js' -o -name '*.yaml' -o -name Cargo.toml) workloads/demo.toml

# Trust the certificates that cargo does, or installs fail behind a company's proxy.
export UV_TLS_CA_STORE ?= system

# `make TORCH=cpu` takes PyTorch from its makers' index, without 4 GB of CUDA that nothing here uses.
# It is off, as a machine that reaches only PyPI's mirror could then install nothing (journal 4352).
ifeq ($(TORCH),cpu)
INSTALL = grep -vE '^(cuda-|nvidia-|triton==)' $< | $(BIN)/uv pip install --torch-backend cpu --requirements -
else
INSTALL = $(BIN)/uv pip install --requirements $<
endif

# Tests start whole fleets, so each test process gets two cores.
TEST_JOBS ?= $(shell echo $$(( ($(CORES) + 1) / 2 )))

# Tests fail if what they need cannot be installed. To skip them instead, name it here: `backends`
# (Triton, MLServer, perf_analyzer), `debian` (Prometheus and Chromium), `docker`, `seaweedfs` or `previous` (earlier releases).
# Those are built from git's history, which an archive or a shallow clone does not have.
override WITHOUT += $(shell git cat-file -e $(OLDEST) 2>/dev/null || echo previous)
# Debian has no SeaweedFS, so it comes from conda-forge.
override WITHOUT += $(shell command -v weed >/dev/null || command -v micromamba >/dev/null || echo seaweedfs)
export WITHOUT

# PyPI's etcd 3.5.1 can lose a write when it is killed, so the tests that kill it use Debian's if they can.
SOUND_ETCD = $(if $(filter debian,$(WITHOUT)),true,PYTHONPATH=harness $(BIN)/python -c 'import debian; print(debian.etcd())')

# These crates' tests run on a simulated clock, so they need not wait for the builds to end.
SIMULATED := tailcut-core tailcut-sim tailcut-survey
RUST_TESTS := cargo test --locked --workspace $(SIMULATED:%=--exclude %)
PRODUCTION_TESTS := $(RUST_TESTS) --no-default-features --test nodes

.PHONY: help demo demo-real demo-small demo-photos live build previous train-deps peer-deps test test-kubernetes audit lint deny format wheel production image lock clean
.PHONY: test-setup test-programs test-simulated test-tools test-rust test-python lint-rust lint-python
# Other targets would build different executables under one name in target/.
ifeq ($(MAKECMDGOALS),test)
MAKEFLAGS += --jobs
else
.NOTPARALLEL:
endif
.DELETE_ON_ERROR:

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "make %-16s %s\n", $$1, $$2 }' Makefile

demo: .venv/demo.installed ## Run a fleet under stalls: plain, re-sending and with parity
	@if [ $(CORES) -ge 8 ] && $(MAKE) --silent .venv/demo-model.downloaded; then $(MAKE) demo-real; else \
		echo "note: the demo with real photos needs 8 cores and $(DEMO_MODEL) from Hugging Face" >&2; \
		$(MAKE) demo-small; fi

demo-real: $(PHOTO_DEMO)/bundle/manifest.json ## The demo with JPEGs and ResNet-18, which it downloads with PyTorch
	$(BIN)/tailcut demo --bundle $(PHOTO_DEMO)/bundle --data $(PHOTO_DEMO)/photos

demo-small: build ## The demo with the tiny model in demo/ and a delay, for two cores
	$(BIN)/tailcut demo

demo-photos: $(PHOTO_DEMO)/bundle/manifest.json ## Serve a pretrained photo classifier under stalls, behind a web page
	$(BIN)/tailcut demo --live --open --bundle $(PHOTO_DEMO)/bundle --data $(PHOTO_DEMO)/photos

live: build ## Run a fleet behind a web page where you can freeze its servers
	$(BIN)/tailcut demo --live

build: $(BIN)/tailcut ## Leave a release build at .venv/bin/tailcut

previous: $(EARLIER) ## Build releases 0.6 to 0.3, at .venv/bin/tailcut-0.6, tailcut-previous, tailcut-0.4 and tailcut-oldest

train-deps: build .venv/train.installed ## Add PyTorch, for `tailcut train`

peer-deps: build .venv/peers/installed ## Install Envoy, OpenVINO and Ray Serve, for benchmarks/peers.md

test: test-simulated test-rust test-python ## Run formatting checks, lints and all tests

# All of this ends before any test with a real clock starts, so that it cannot take that test's cores.
test-setup: lint build test-programs
test-setup: $(if $(filter previous,$(WITHOUT)),,previous)
test-setup: $(if $(filter debian,$(WITHOUT)),,test-tools)
test-setup: $(if $(filter backends,$(WITHOUT)),,.venv/backends/installed .venv/perf-analyzer/installed)

test-programs:
	$(PRODUCTION_TESTS) --no-run
	$(RUST_TESTS) --no-run

test-simulated:
	nice cargo test --locked $(SIMULATED:%=--package %) --target-dir target/simulated

test-tools: .venv/test.installed
	PYTHONPATH=harness $(BIN)/python -m debian
	$(if $(filter seaweedfs,$(WITHOUT)),,PYTHONPATH=harness $(BIN)/python -c 'import buckets; buckets.weed()')

test-rust: test-setup
	etcd=$$($(SOUND_ETCD)); [ -z "$$etcd" ] || export TAILCUT_ETCD="$$etcd"; $(RUST_TESTS)
	$(PRODUCTION_TESTS)

# NumPy would otherwise keep a spinning thread on every core, in each process.
test-python: test-setup
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -ra --numprocesses $(TEST_JOBS) --dist loadgroup --no-loadscope-reorder --durations 10

test-kubernetes: .venv/demo.installed ## Test the chart on a real cluster of one node, as root
	tests/kubernetes/run --check
	$(MAKE) production
	tests/kubernetes/run .venv/production/bin/tailcut $(BIN)/python

audit: build previous .venv/test.installed ## Check the promises from outside: 10 million queries, 500 faults
	$(BIN)/python -m audit.drills
	$(BIN)/python -m audit

lint: lint-rust lint-python ## Run only the formatting checks and lints

# In a folder of their own they need not wait for a build.
lint-rust:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked --target-dir target/lint -- -D warnings
	cp Cargo.lock fuzz/ && cargo check --manifest-path fuzz/Cargo.toml --no-default-features --target-dir target/lint

lint-python: .venv/test.installed
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

deny: $(BIN)/cargo-deny ## Check the Rust dependencies' licences and sources
	$(BIN)/cargo-deny --locked check licenses bans sources

format: .venv/test.installed ## Format all code
	cargo fmt --all
	$(BIN)/ruff check --select I --fix
	$(BIN)/ruff format

wheel: .venv/demo.installed ## Build the wheel into dist/
	rm -f dist/tailcut-*.whl
	$(BIN)/maturin build --release --out dist

production: ## Leave a release build without lab/ at .venv/production/bin/tailcut
	cargo install --quiet --locked --no-track --force --no-default-features --path crates/cli \
		--root .venv/production --target-dir target

image: .venv/demo.installed production ## Put that build in a container image, named tailcut unless IMAGE says otherwise
	deploy/image/build $(IMAGE) .venv/production/bin/tailcut $(BIN)/python

# The smaller sets are held to the largest one's versions, since they all share .venv.
LOCK = $(BIN)/uv pip compile pyproject.toml --quiet --no-header --no-annotate \
	--python-version 3.11 --python-platform linux --group demo

lock: $(BIN)/uv ## Pin pyproject.toml's dependencies in requirements/
	$(LOCK) --extra train --extra hub --group test --output-file requirements/test.txt
	$(LOCK) --extra train --constraints requirements/test.txt --output-file requirements/train.txt
	$(LOCK) --extra train --extra hub --group photos --constraints requirements/test.txt --output-file requirements/photos.txt
	$(LOCK) --constraints requirements/test.txt --output-file requirements/demo.txt
	$(BIN)/uv pip compile --quiet --no-header --no-annotate --python-version 3.11 \
		--python-platform x86_64-manylinux_2_31 --group peers --output-file requirements/peers.txt \
		--no-emit-package openvino-telemetry
	$(BIN)/uv pip compile --quiet --no-header --no-annotate --python-version 3.11 \
		--python-platform x86_64-manylinux_2_35 --group backends --output-file requirements/backends.txt
	$(BIN)/uv pip compile --quiet --no-header --no-annotate --no-deps --python-version 3.11 \
		--python-platform linux --group perf-analyzer --output-file requirements/perf-analyzer.txt

clean: ## Remove everything that was built or installed
	rm -rf .venv target dist

$(BIN)/uv:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || \
		{ echo "error: tailcut needs Python 3.11 or later; try make PYTHON=python3.11" >&2; exit 1; }
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check uv==$(UV_VERSION)

$(BIN)/cargo-deny:
	cargo install --quiet --locked --no-track --root .venv cargo-deny@$(DENY_VERSION)

.venv/%.installed: requirements/%.txt | $(BIN)/uv
	$(INSTALL) --python $(BIN)/python --no-deps
	@touch $@

# The build waits for the small set, so that goes first.
.venv/test.installed: | .venv/demo.installed

# The peers and the backends have environments of their own, so their versions never hold ours back.
.venv/%/installed: requirements/%.txt | $(BIN)/uv
	$(BIN)/uv venv --quiet --allow-existing --python $(BIN)/python $(@D)
	$(BIN)/uv pip install --python $(@D)/bin/python --no-deps --requirements $<
	@touch $@

# They share target/ with this release, so that only their own crates are compiled, and must take turns.
.venv/previous/$(PREVIOUS): | .venv/0.6/$(RELEASE_0_6)
.venv/0.4/$(RELEASE_0_4): | .venv/previous/$(PREVIOUS)
.venv/oldest/$(OLDEST): | .venv/0.4/$(RELEASE_0_4)
$(EARLIER): | $(BIN)/tailcut
	rm -rf $(@D) && mkdir $(@D)
	git archive $(@F) Cargo.toml Cargo.lock crates lab demo workloads | tar -xm -C $(@D)
	cargo install --quiet --locked --no-track --path $(@D)/crates/cli --root $(@D) --target-dir target
	mv $(@D)/bin/tailcut $(BIN)/tailcut-$(notdir $(@D))
	@touch $@

.venv/demo-model.downloaded: | .venv/demo.installed
	PYTHONPATH=python $(BIN)/python -m tailcut.export.hub hf://$(DEMO_MODEL)
	@touch $@

$(PHOTO_DEMO)/bundle/manifest.json: demo/photos.py | .venv/demo-model.downloaded build .venv/photos.installed
	rm -rf $(@D) $(PHOTO_DEMO)/photos
	$(BIN)/python demo/photos.py $(PHOTO_DEMO)/photos
	$(BIN)/tailcut train --model hf://$(DEMO_MODEL) --name resnet18 --data $(PHOTO_DEMO)/photos --out $(@D) --steps 0

# The Python package is installed as a link to python/, so edits there need no rebuild.
$(BIN)/tailcut: $(SOURCES) Cargo.toml Cargo.lock pyproject.toml | .venv/demo.installed
	env -u CONDA_PREFIX VIRTUAL_ENV="$(CURDIR)/.venv" PATH="$(CURDIR)/$(BIN):$$PATH" \
		maturin develop --release --uv
	@touch $@
