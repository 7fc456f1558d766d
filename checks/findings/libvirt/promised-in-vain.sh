#!/bin/bash
# promised-in-vain.sh block-job|device|destination|storage: a dry run promises a move that then fails.
#   block-job     libvirt migrates no domain that has one
#   device        nor one with shared memory, of which decant knows nothing
#   destination   b refuses the engine, and nothing falls back on libvirt's own migration, which it would take
#   storage       b has not mounted the shared storage
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
if [ "$1" = block-job ]; then
    boot a web "$(disk /srv/vms/web.qcow2)" "$BY_LIBVIRT"
    v a blockcopy web vda /srv/vms/copy.qcow2 --transient-job --wait >/dev/null || fail "the block job"
elif [ "$1" = device ]; then
    boot a web "<shmem name='$(basename "$W")'><model type='ivshmem-plain'/><size unit='M'>4</size></shmem>"; rm "/dev/shm/$(basename "$W")"
elif [ "$1" = storage ]; then
    boot a web "$(disk /srv/vms/web.qcow2)"; on b umount -n /srv/vms || fail umount
else
    sed -i 's/^inject = true/inject = false/' "$W/b/agent.toml"; boot a web
fi
fleet a b; await 60 listed web || fail "web is not listed"
is_judged() { decant host drain a --dry-run >"$W/plan" 2>&1; ! grep -q 'just now' "$W/plan" && grep -Eq '^web ' "$W/plan"; }
await 60 is_judged || fail "no plan"
cat "$W/plan"; grep -q '^web cannot leave' "$W/plan" && fine "the dry run says that it cannot move"
timeout 200 decant vm migrate web --to b 2>&1 | tee "$W/said"
runs b web && fine "it has moved"
grep -Eq 'block job|shmem|inject|its disks cannot go there' "$W/said" || fail "it failed for another reason"
bug "the dry run promised a move that is refused"
