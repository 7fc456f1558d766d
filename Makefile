# `make demo` and `make test` install what they need on Debian, and use sudo unless run as root.

SUDO := $(if $(filter 0,$(shell id -u)),,sudo -E)
# rustup puts cargo here, and only a new shell has it on its path.
export PATH := $(PATH):$(HOME)/.cargo/bin
RUST := $(shell sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)

# Tests make namespaces and mounts, so they run as root. They are built as whoever calls make.
AS_ROOT := $(if $(SUDO),--config 'target."cfg(all())".runner = "$(SUDO)"')

.PHONY: bench build demo package try-package test sabotage fuzz inquest openapi lint packages test-packages rust

build: packages rust
	cargo build --release --locked

demo: build
	$(SUDO) target/release/decant-lab run workloads/demo.toml --show-cli

package: build
	packaging/build

# Follows docs/install.md and docs/runbook.md on three fresh Debian machines, in containers.
try-package: package
	@scripts/install-packages debootstrap systemd-container
	$(MAKE) -C guests
	$(SUDO) packaging/try

# Needs KVM and 28 GiB of free memory. For options, such as BENCH='--only hot', see docs/bench.md.
bench: build test-packages
	$(SUDO) target/release/decant-lab bench --plot target/bench.svg $(BENCH)

# The lab's tests start the `decant` that the first line builds.
test: test-packages lint sabotage
	cargo build --workspace --locked
	cargo test --workspace --locked --no-fail-fast $(AS_ROOT)
	@test -e /dev/kvm || echo 'NOT TESTED: this machine has no KVM, so no KVM guest was moved.'

# The programs with deliberate bugs, which the tests expect the lab's checker to catch.
sabotage: packages rust
	cargo build --locked --target-dir target/sabotage -p decant -p decant-lab --features decant-sabotage/armed

# The independent check of the promises: six fleets side by side, on fresh seeds. See docs/promises.md.
inquest: build
	shuf -i 1-999999 -n 6 | xargs -P 6 -I {} $(SUDO) target/release/decant-lab inquest --seed {} --logs target/inquest/{}

# Ten minutes for each target, side by side. For less: make fuzz FUZZ_SECONDS=30
fuzz: packages rust
	scripts/fuzz $(FUZZ_SECONDS)

# Renews docs/openapi after a change to the API.
openapi: packages rust
	DECANT_RENEW=1 cargo test --locked -p decant-api --test openapi

lint: packages rust
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

packages:
	@scripts/install-packages build-essential ca-certificates curl iproute2 nftables

test-packages: packages
	@scripts/install-packages chromium chromium-driver curl etcd-server libnss3-tools openssl prometheus
	@$(SUDO) scripts/install-qemu

rust:
	@have=$$(cargo --version 2>/dev/null | cut -d' ' -f2); \
	printf '%s\n' $(RUST) "$$have" | sort --check=quiet --version-sort || { \
		echo "decant needs Rust $(RUST) or later; this machine has $${have:-none}. Debian's own is too old."; \
		echo "Get it from https://rustup.rs (or run 'rustup update stable'), then run make again:"; \
		echo "    curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y"; \
		exit 1; }
