#!/bin/bash
# b's agent is killed while libvirt prepares the arriving QEMU. Its successor must leave no tmpfs of that move mounted.
# shellcheck source=lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/b/etc/libvirt/hooks"
cat >"$W/b/etc/libvirt/hooks/qemu" <<'HOOK'
#!/bin/sh
[ "$2" = migrate ] || exit 0
touch /run/preparing; until [ -e /run/go-on ]; do sleep .1; done
HOOK
chmod 755 "$W/b/etc/libvirt/hooks/qemu"
host a; host b
boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; await 20 listed web || fail "web is not listed"
decant vm migrate web --to b >/dev/null 2>&1 &
await 60 on b test -e /run/preparing || fail "no Prepare"
has_tmpfs() { on b grep -q decant-ram /proc/mounts; }
has_tmpfs || fail "the move has no tmpfs"
end "${AGENT[b]}"; on b touch /run/go-on; start_agent b
await 30 eval '! has_tmpfs' || bug "the tmpfs of a move that has failed is still mounted"
runs a web || bug "the guest has not stayed"
fine "nothing is left"
