# `make demo` and `make test` install what they need on Debian, and use sudo unless run as root.

SUDO := $(if $(filter 0,$(shell id -u)),,sudo -E)
# rustup puts cargo here, and only a new shell has it on its path. It goes ahead of an old one from Debian.
export PATH := $(HOME)/.cargo/bin:$(PATH)

# Where dumps of real memory are kept. The lab's corpus/cache.rs has the same path.
CORPUS_CACHE := /var/cache/decant-lab/corpus-1
CORPUS := $(filter-out disk,$(notdir $(wildcard guests/corpus/recipes/*)))

CORES := $(shell nproc)
# With `+`, cargo shares make's jobs. Under `make -n` it would run, and leave jemalloc half built.
SHARE_JOBS := $(if $(findstring n,$(firstword -$(MAKEFLAGS))),,+)
# The suites of Debian whose libvirt and QEMU the tests run.
SUITES := trixie trixie-backports trixie+devices trixie+storage trixie+backends bookworm bookworm+kernel forky

# Test tools that the machine lacks are installed here, and `cargo clean` removes them.
TOOLS := $(CURDIR)/target/tools
# An unoptimised tool builds sooner, and is quick enough.
INSTALL := CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug
NEXTEST_VERSION := 0.9.143
DENY_VERSION := 0.22.3
DENY_ROOT := $(TOOLS)/cargo-deny-$(DENY_VERSION)
PYTHON_LINTERS := mypy==2.4.1 ruff==0.17.5

define LINT
cargo fmt --all --check
cargo clippy --workspace --all-targets --locked -- -D warnings
RUSTDOCFLAGS='-D warnings' cargo doc --workspace --no-deps --document-private-items --locked
endef

.PHONY: big-vms bench bench-disks bench-drain bench-full bench-stream corpus corpus-packages microbench build demo package try-package kexec try-qemu check test test-programs test-guests doc-tests test-package released findings sabotage fuzz soak page-soak libvirt-soak files-soak state-soak seeds-soak planted-seeds openstack paging vhost-net qemu-log confined simulate simulate-domains compare-kills long-cut simulate-link openapi lint lint-scripts deny packages test-packages installed-packages $(SUITES) nextest rust

build: rust
	cargo build --release --locked

demo: build
	$(SUDO) target/release/decant-lab run workloads/demo.toml --show-cli

package: build
	@scripts/install-packages rpm
	packaging/build

# Follows docs/install.md, runbook.md and fleet.md on three fresh Debian machines, in containers.
# With TRY=libvirt, it follows the README's commands for draining a libvirt host.
try-package: package
	@scripts/install-packages debootstrap systemd-container
	$(MAKE) -C guests
	$(SUDO) env TRY=$(TRY) packaging/try

# Patches emulated Debian machines by kexec, with good kernels and bad. For some cases only: make kexec CASES='panic hang'
kexec: package
	@scripts/install-packages debian-archive-keyring e2fsprogs fdisk mmdebstrap openssh-client python3
	@$(SUDO) scripts/install-qemu
	$(SUDO) checks/kexec/run $(CASES)

# Needs KVM and 28 GiB of free memory. For options, such as BENCH='--only hot' or DEBIAN=trixie-backports, see docs/bench.md.
bench: build test-packages
	$(SUDO) $(if $(DEBIAN),scripts/with-debian $(DEBIAN)) target/release/decant-lab bench --plot target/bench.svg $(BENCH)

# A host of KVM domains, drained by decant and by virsh. Needs 60 GiB. For options, such as BENCH='--contents real', see docs/bench.md.
bench-drain: build installed-packages trixie
	$(SUDO) target/release/decant-lab bench drain $(BENCH)

# A domain with a local disk, drained by decant and by virsh. Needs 48 GiB in /var/tmp. For options, such as BENCH='--only random', see docs/bench.md.
bench-disks: build installed-packages trixie
	$(SUDO) target/release/decant-lab bench disks $(BENCH)

# A guest of 256 GiB, most of it phantom pages. Needs 50 GiB. For options, such as BENCH='--gib 1024', see docs/bench.md.
bench-full: build
	cargo build --workspace --locked --bins
	$(SUDO) target/release/decant-lab bench full $(BENCH)

# QEMU's stream beside virsh, on a busy guest. Needs KVM. For other movers: make bench-stream BENCH='stream virsh-tls-1'
bench-stream: build test-packages test-guests
	$(SUDO) env SUITE=$(DEBIAN) checks/bench/stream-speed.sh $(BENCH)

# Dumps of real guests, side by side. For some only: make corpus CORPUS='pgshop jvm'. See docs/corpus.md.
corpus: corpus-packages
	printf '%s\n' $(CORPUS) | xargs -P 0 -I {} $(SUDO) guests/corpus/build {} $(CORPUS_CACHE)/{}.zst

# Each step of the page path on one core, in two minutes. For some only: make microbench BENCH=deltas
microbench: rust
	cargo bench --locked -p decant-engine --bench page_path --bench compression \
		--config 'target."cfg(all())".runner = "$(SUDO) $(CURDIR)/scripts/with-huge-tmpfs"' -- $(BENCH)

# The lints and the quick tests. It installs nothing and needs no root.
check:
	$(LINT)
	cargo test --workspace --locked --quiet --lib --bins \
		$(addprefix --test ,exit fake_agents fencing golden handshake hashers imports openapi revocation seeds serve) \
		-- --skip storage::seed::tests

BESIDE := $(foreach check,lint lint-scripts deny doc-tests test-package,--beside '$(MAKE) $(check)')

# Everything. For chosen tests, see scripts/test. To leave part of the machine free: make test CORES=8
test: rust installed-packages
	$(MAKE) -j $(CORES) test-programs sabotage released test-guests test-packages nextest
	@scripts/test --cores $(CORES) $(BESIDE)

# The one build that all tests and scripts use.
test-programs:
	$(SHARE_JOBS)cargo build --workspace --locked --bins --tests

test-guests:
	$(MAKE) -C guests all nested devices

doc-tests:
	cargo test --workspace --locked --doc

test-package:
	packaging/build target/debug/decant
	$(SUDO) packaging/rpm/check
	$(SUDO) packaging/debian/check

# The last release, from git's history, for the test that upgrades from it.
released:
	$(SHARE_JOBS)scripts/build-released

# Runs the scripts that showed each known bug. For some only: make findings FINDINGS='L1 data'. See checks/README.md.
findings: test-packages nextest test-guests test-programs released
	@scripts/install-packages debootstrap systemd-container
	$(MAKE) test-package
	checks/findings/run $(FINDINGS)

# Tests the QEMU of one of Debian's suites without installing it: make try-qemu DEBIAN=forky. See docs/qemu.md.
try-qemu: rust
	$(MAKE) -C guests
	cargo test --workspace --locked --test qemu \
		--config 'target."cfg(all())".runner = "$(SUDO) $(CURDIR)/scripts/with-debian $(DEBIAN)"' -- $(TESTS)

# The programs with deliberate bugs, which the tests expect the lab's checker to catch.
sabotage: rust
	$(SHARE_JOBS)CARGO_INCREMENTAL=0 cargo build --locked --target-dir target/sabotage -p decant -p decant-lab --features decant-sabotage/armed

# The independent check of the promises: six fleets side by side on fresh seeds, then six whose pages compress. See docs/promises.md.
soak: build
	shuf -i 1-999999 -n 6 | xargs -P 6 -I {} $(SUDO) target/release/decant-lab soak local --seed {} --logs target/soak/{}
	shuf -i 1-999999 -n 6 | xargs -P 6 -I {} $(SUDO) target/release/decant-lab soak local --seed {} --compressible --logs target/soak/{}

# Hostile guests with regions, a balloon and direct reads, moved under faults on three fresh seeds. Each checks every page.
# Then busy ones, whose chunks are compared: as they are, and with each deliberate bug of that.
page-soak: sabotage nextest
	shuf -i 1-30000 -n 3 | tee /dev/stderr | xargs -P 3 -n 1 $(SUDO) env DECANT_BIN=target/sabotage/debug REGIONS=1 checks/findings/pages/soak.sh 300
	shuf -i 1-30000 -n 3 | tee /dev/stderr | xargs -P 3 -n 1 $(SUDO) env DECANT_BIN=target/sabotage/debug REGIONS=1 COMPARED=1 checks/findings/pages/soak.sh 200
	scripts/test --test lab --run-ignored only sabotage::hostile_guests

# Domains that virsh started: 60 moves, a drain and a rollout, 300 moves under faults, and hugetlbfs. About 45 minutes.
libvirt-soak: build test-packages nextest
	$(SUDO) target/release/decant-lab libvirt --moves 50
	$(SUDO) target/release/decant-lab libvirt --moves 10 --debian trixie-backports
	$(SUDO) target/release/decant-lab libvirt kinds
	scripts/test --test lab --run-ignored only kills::leases::
	$(SUDO) target/release/decant-lab libvirt drain
	$(SUDO) target/release/decant-lab libvirt faults --moves 300 --seed $$(shuf -i 1-999999 -n 1 | tee /dev/stderr)
	scripts/test --test lab --run-ignored only memory_tuning:: libvirt:: kills::versions::

# The three below, in about 30 minutes. With `make -j3` they run side by side, on 32 cores.
files-soak: state-soak seeds-soak planted-seeds

# 640 moves under faults and tenants' events, on eight fresh seeds side by side, of domains that write to their disks, UEFI variables and TPM. About 15 minutes.
state-soak: build installed-packages trixie+devices
	$(MAKE) -C guests
	mkdir -p target/files-soak
	shuf -i 1-999999 -n 8 | xargs -P 8 -I {} $(SUDO) env KEEP=target/files-soak sh -c \
		'log=$$KEEP/{}.log; checks/findings/files/soak.py {} 80 >$$log 2>&1; code=$$?; grep -Hv "^\[" $$log; exit $$code'

# 1,056 moves of local disks, with copies ahead and retries, on 16 fresh seeds side by side, QEMU 7.2, 10 and 11, ext4 and XFS. About 15 minutes.
seeds-soak: build installed-packages bookworm trixie+storage trixie-backports
	$(MAKE) -C guests
	mkdir -p target/files-soak
	printf '%s\n' $(foreach each,1 2 3 4,bookworm trixie+storage trixie+storage trixie-backports) | xargs -P 16 -I {} $(SUDO) env SUITE={} KEEP=target/files-soak sh -c \
		'seed=$$(shuf -i 1-999999 -n 1); log=$$KEEP/$$SUITE-$$seed.log; checks/findings/files/seeds.py $$seed 66 >$$log 2>&1; code=$$?; grep -Hv "^\[" $$log; exit $$code'

ARMED_TEST := cargo test --locked --target-dir target/sabotage --features decant-sabotage/armed

# That soak must catch a planted bug for each rule of a seed, and pass the same moves without it.
# A later step makes up for two more bugs, so that no guest can see them. Their own tests must fail.
planted-seeds: sabotage installed-packages trixie
	$(MAKE) -C guests
	checks/findings/files/planted.py | xargs -P 6 -I {} $(SUDO) env DECANT_BIN=target/sabotage/debug sh -c \
		'said=$$(CONTROL=1 checks/findings/files/planted.py {} 2>&1 && checks/findings/files/planted.py {} 2>&1); code=$$?; echo "$$said" | grep -E "is caught|^BUG|^SET-UP"; exit $$code'
	DECANT_SABOTAGE=ResentZerosLeftOut $(ARMED_TEST) -p decant-protocol --lib what_may_have_landed | grep '^test .* FAILED$$'
	DECANT_SABOTAGE=SeedNotFlushed $(ARMED_TEST) -p decant-engine --test engine a_failed_write_or_flush | grep '^test .* FAILED$$'

# Installs Debian's OpenStack in a directory (1.7 GB), has it move a server 20 times, and drains its hosts. See docs/openstack-lab.md.
openstack: build corpus-packages
	$(SUDO) scripts/install-openstack
	$(SUDO) target/release/decant-lab openstack --moves 20
	$(SUDO) target/release/decant-lab openstack drains

# Moves guests on Debian's kernel while it migrates, swaps and compacts pages without a break.
# KERNEL=bookworm, say, boots the kernel of that suite.
KERNEL :=
paging: test-packages nextest
	$(KERNEL:%=DECANT_NESTED_KERNEL=%) scripts/test --test lab --test traps --run-ignored only paging:: older_kernels::

# Linux with vhost-net, under the nested machine's KVM: moves, and agents killed in mid-move. It takes minutes.
vhost-net: test-packages nextest
	$(MAKE) test-guests sabotage
	scripts/test --test lab --run-ignored only kinds::vhost_net

# Domains that QEMU's own dirty log tracks: under the lab's faults, and with 1 GiB pages or a nested guest in the nested machine.
qemu-log: test-packages nextest
	$(MAKE) test-guests sabotage
	scripts/test --test lab --run-ignored only qemu_log::
	DECANT=target/debug/decant checks/findings/libvirt/loader-kills.sh

# Every kind of big VM's device, with and without the bugs that its test must catch, and then under random faults.
big-vms: build test-packages nextest
	$(MAKE) test-guests sabotage
	scripts/test --test lab --run-ignored all big_vms::
	$(SUDO) target/release/decant-lab libvirt faults --moves 40 --domains vhost-user-disk,virtiofs,vhost-user-net,virtio-mem,iommu-intel

# Moves by each carrier under enforcing AppArmor and SELinux, in the nested machine. See docs/platforms.md.
confined: test-packages nextest
	scripts/test --test lab --run-ignored only confined::

# The engine's state machines through a million fresh seeds of faults. See docs/simulator.md.
simulate: build
	target/release/decant-lab simulate --seed $$(shuf -i 1000000-999999999999 -n 1) --runs 1000000

# Both sides of a domain's move through a million fresh seeds, against fake hosts. See docs/simulator.md.
simulate-domains: rust
	first=$$(shuf -i 1000000-999999999999 -n 1); SEEDS=$(or $(SEEDS),$$first..$$((first + 1000000))) \
		cargo test --workspace --locked --lib machine::simulator::promises_hold

# Whether real hosts end each row of the lab's table of kills as those fake ones do.
compare-kills: test-packages nextest
	scripts/test --test lab --run-ignored only kills::endings::

# Faults of five minutes in postcopy, and a source that dies for good, under the default settings. 11 minutes.
long-cut: build
	$(SUDO) checks/findings/outsider/paused-postcopy.py long

# The link's scheduler in 2,000 fresh modelled fleets. It misses its bar: see journal/one-trial.md.
simulate-link: rust
	first=$$(shuf -i 1000-999999999 -n 1); DECANT_SEEDS=$$first..$$((first + 2000)) \
		cargo test --workspace --locked --lib link::tests::drawn::moves -- --nocapture

# Ten minutes for each target, side by side. For less: make fuzz FUZZ_SECONDS=30
fuzz: rust
	scripts/fuzz $(FUZZ_SECONDS)

# Renews docs/openapi after a change to the API.
openapi: rust
	DECANT_RENEW=1 cargo test --locked --workspace --test openapi

lint: rust
	$(LINT)

lint-scripts:
	@scripts/install-packages git python3-venv shellcheck
	@test -x $(TOOLS)/python/bin/pip || python3 -m venv $(TOOLS)/python
	@$(TOOLS)/python/bin/pip install --quiet --disable-pip-version-check $(PYTHON_LINTERS)
	PATH="$(TOOLS)/python/bin:$$PATH" scripts/lint-scripts

# The dependencies' licences, duplicates and sources.
deny: rust
	test -x $(DENY_ROOT)/bin/cargo-deny || $(INSTALL) --root $(DENY_ROOT) cargo-deny@$(DENY_VERSION)
	$(DENY_ROOT)/bin/cargo-deny --locked check licenses bans sources

packages:
	@scripts/install-packages build-essential ca-certificates curl iproute2 nftables

corpus-packages: packages
	@scripts/install-packages e2fsprogs mmdebstrap mount zstd
	@$(SUDO) scripts/install-qemu

test-packages: installed-packages $(SUITES)

installed-packages: corpus-packages
	@scripts/install-packages chromium chromium-driver debian-archive-keyring git jq kmod libnss3-tools \
		nodejs openssl procps python3 python3-venv rpm shellcheck systemd
	@$(SUDO) scripts/install-servers

$(SUITES): installed-packages
	@$(SUDO) scripts/unpack-debian $@
	@$(SUDO) scripts/probe-qemu $@

# Only if the machine has none as new as .config/nextest.toml asks for.
nextest: rust
	@PATH="$(TOOLS)/bin:$$PATH" cargo nextest show-config version >/dev/null 2>&1 || \
		$(INSTALL) --root $(TOOLS) cargo-nextest@$(NEXTEST_VERSION)

rust: packages
	@scripts/install-rust
