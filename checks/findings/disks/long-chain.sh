#!/bin/bash
# long-chain.sh: a domain has 26 live snapshots, which is more than libvirt 11.3 can parse in `query-block`. The dry run, the doctor, a copy ahead
# and a move must each leave its monitor whole. Once its owner has shortened the chain to 20, with a checkpoint at its bottom, it moves.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
on a qemu-img create -q -f qcow2 /srv/vms/web 16M; on a qemu-img bitmap --add /srv/vms/web old
boot a web "$(drive 0 qcow2 /srv/vms/web "cache='none'")"
for n in $(seq 26); do v a snapshot-create-as web --disk-only --no-metadata --diskspec "vda,file=/srv/vms/web-$n" >/dev/null || fail "snapshot $n"; done
fleet a b; await 60 listed web || fail "web is not listed"
check() { v a qemu-monitor-command web --hmp 'info status' >/dev/null || bug "$1 has broken its monitor"; }
decant host drain a --dry-run 2>&1 | tee "$W/outcome"; check "the dry run"
grep -q 'chain of 26' "$W/outcome" || bug "the dry run does not give the cause"
on a decant doctor --agent-config "$W/a/agent.toml" >/dev/null 2>&1; check "the doctor"
prepare a; check "a copy ahead"
decant vm migrate web --to b; check "a move"
v a blockcommit web vda --top /srv/vms/web-7 --base /srv/vms/web-1 --wait >/dev/null || fail "the commit"
await 60 decant vm migrate web --to b --dry-run; migrate web b
runs b web || bug "a chain of 20 does not move"
fine "it is refused with its cause, and moves once its chain is shorter"
