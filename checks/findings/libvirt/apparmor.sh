#!/bin/bash
# A domain that libvirt confined before any agent ran moves by the engine, there in precopy and back in postcopy, under libvirt's own
# enforcing profiles. It needs a kernel with AppArmor, so the lab's tests run it in the nested machine.
# shellcheck source=/dev/null
SUITE=trixie+devices; export SUITE; . "$(dirname "$0")/lib/hosts.sh"
mount -t securityfs none /sys/kernel/security || fail "this kernel lacks AppArmor"
# The nested machine keeps this change in memory. A host's /usr is read-only, so each mounts a directory of its own there.
[ -n "$DECANT_NESTED" ] || fail "run it in the nested machine"; mkdir -p /usr/lib/decant
# Each host has a policy namespace, since both would otherwise load and remove one profile, libvirt-UUID.
daemon() {
    local h=$1 name=$2; shift 2
    # shellcheck disable=SC2016 # The inner shell expands them.
    nsenter -t "${INIT[$h]}" -m -n -u env PATH="$W/bin:/usr/sbin:/usr/bin" \
        sh -c 'echo "exec :$0:unconfined" >/proc/self/attr/apparmor/exec; exec env "$@"' "$h" "$@" >>"$W/$h-$name.log" 2>&1 & disown
}
start_libvirtd() {
    cp -a "$ROOT"/etc/apparmor{,.d} "$W/$1/etc"; mkdir -p "$W/$1/etc/apparmor.d/local" "$W/$1/lib"
    on "$1" sh -ec "mount -n -t securityfs none /sys/kernel/security
        mount -n --bind $W/$1/lib /usr/lib/decant" || fail "mounts"
    on "$1" apparmor_parser -Kr -n "$1" /etc/apparmor.d/usr.{sbin.libvirtd,lib.libvirt.virt-aa-helper} || fail "libvirt's profiles"
    sed -i "s/security_driver = 'none'/security_driver = 'apparmor'/; /stdio_handler/d" "$W/$1/etc/libvirt/qemu.conf"
    daemon "$1" virtlogd virtlogd; daemon "$1" libvirtd libvirtd --listen
    await 300 v "$1" list || fail "libvirtd on $1"
}
for h in a b; do mkdir "/sys/kernel/security/apparmor/policy/namespaces/$h"; host $h; done
engine_only
denials() { dmesg | grep -o 'DENIED.*' | sed -E 's/ (class|namespace|profile|pid|comm|fsuid|ouid)=[^ ]*//g' | sort | uniq -c; }
is_confined() { grep -q 'libvirt-.*(enforce)' "/proc/$(qemu_pid "$1" web)/attr/current"; }
MIB=64 FILL=32 define a web "$(disk /srv/vms/web.qcow2)"
if ! { on a virsh -q start web && await 200 advances a web && is_confined a; }; then denials; fail "no confined domain"; fi
fleet a b; await 200 listed web || fail "it is not listed"
show() { decant migration show "$id" --json | jq -ce "$1"; }
is_taken() { decant vm migrate web --to "$to" --bandwidth "$rate" --max-downtime 8s --no-wait --json >"$W/sent" 2>&1; }
for it in "b 1gbit" "a 2mbit"; do
    read -r to rate <<<"$it"
    await 120 is_taken || { denials; bug "it is refused: $(cat "$W/sent")"; }
    id=$(jq -r .id "$W/sent")
    # That precopy crawls, so the guest resumes with most of its pages missing.
    [ "$to" = b ] || { await 200 show '.phase | test("active|failed")' && await 60 decant migration postcopy "$id"; }
    await 300 show '.phase | test("completed|failed")'
    show ".phase == \"completed\" and .engine == \"decant\" and (\"$to\" == \"b\" or .stats.remote_faults > 0)" >/dev/null ||
        { denials; bug "the engine did not move it: $(show '{phase, failure, engine, faults: .stats.remote_faults}')"; }
    is_confined "$to" || bug "it is not confined on $to"
    # It checks 1 MiB for each tick.
    enough=$(($(ticks "$to" web) + 34)); has_checked() { [ "$(ticks "$to" web)" -ge "$enough" ]; }
    await 200 has_checked || bug "it does not run on $to"
    await 60 grep -q '^ShmemPmdMapped: *[1-9]' "/proc/$(qemu_pid "$to" web)/smaps_rollup" || bug "it has no huge mappings on $to"
done
! grep -q BAD "$W"/?/var/log/libvirt/qemu/web.console || bug "the guest saw a wrong page"
! denials | grep 'decant\|tunnelmigrate' || bug "AppArmor denied QEMU one of decant's files"
fine "it moved there and back, confined"
