#!/bin/bash
# apparmor.sh memory|stream|local|network|log
# A domain moves there and back under libvirt's own enforcing profiles. lib/confined.sh has the cases that SELinux shares.
# It needs a kernel with AppArmor, so the lab's tests run it in the nested machine.
# shellcheck source=/dev/null
export TRUST=1
SUITE=trixie+devices; export SUITE; . "$(dirname "$0")/lib/hosts.sh"; . "$LIB/confined.sh"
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
    await 300 v "$1" capabilities || fail "libvirtd on $1"
}
for h in a b; do mkdir "/sys/kernel/security/apparmor/policy/namespaces/$h"; host $h; done
# The stream copies a disk, and an unlisted server is used, only between hosts that trust each other.
[[ $1 = stream || $1 = network ]] || distrust
denials() { dmesg | grep -o 'DENIED.*' | sed -E 's/ (class|namespace|profile|pid|comm|fsuid|ouid)=[^ ]*//g' | sort | uniq -c; }
is_confined() { grep -q 'libvirt-.*(enforce)' "/proc/$(qemu_pid "$@")/attr/current"; }
# The sockets' paths hold the domain's name, and this one is the longest that fits.
name=$(printf 'old #%061d' 1)
case $1 in
memory)
    boot_confined web "$(disk /srv/vms/web.qcow2)"; fleet a b
    doctor_says a '^ok vmm.libvirt: .* under AppArmor'
    rules=$W/b/etc/apparmor.d/abstractions/libvirt-qemu.d; mkdir -p "$rules"; echo 'deny /usr/lib/decant/* mr,' >"$rules/test"
    stays_for_its_library web; rm "$rules/test"
    move web b decant; move web a decant postcopy ;;
stream)
    fleet a b; move_by_stream "$name"
    boot_confined "${name}x" "$(disk /srv/vms/long.qcow2)"; doctor_says a '^failed domain .*a name of over 66 bytes' ;;
local) fleet a b; move_local_disk "$name" ;;
network) fleet a b; move_network_disk ;;
log) . "$LIB/loader-kills.sh"; boot_confined web "$(disk /srv/vms/web.qcow2)"; fleet a b; outlives_its_loader web ;;
*) fail "which?" ;;
esac
! denials | grep 'decant\|tunnelmigrate' || bug "AppArmor denied QEMU one of decant's files"
fine "it moved there and back, confined"
