#!/bin/bash
# selinux.sh memory|refusals|stream|local|network|log
# A domain moves there and back under Debian's enforcing policy, with packaging/decant.cil. One whose shared disk would be relabelled is refused.
# It needs a kernel that has booted with `security=selinux enforcing=0`, so the lab's tests run it in the nested machine.
# POLICY may name a copy of a RHEL host's /etc/selinux/targeted, which then gets no module.
# shellcheck source=/dev/null
export TRUST=1
SUITE=trixie+selinux; export SUITE; . "$(dirname "$0")/lib/hosts.sh"; . "$LIB/confined.sh"
[ -n "$DECANT_NESTED" ] || fail "run it in the nested machine"
mount -t selinuxfs none /sys/fs/selinux || fail "this kernel lacks SELinux"
load() { dd if="$(echo "$1"/policy.*)" of=/sys/fs/selinux/load bs=64M iflag=fullblock status=none || fail "no policy in $1"; }
policy=${POLICY:-$ROOT/etc/selinux/default}; load "$policy/policy"
echo 0 >/proc/sys/kernel/printk_ratelimit; echo 1 >/sys/fs/selinux/booleans/virt_use_nfs; echo 1 >/sys/fs/selinux/commit_pending_bools
# The agents get the label that systemd gives a service with no policy of its own.
subject() { printf 'system_u:system_r:%s:s0-s0:c0.c1023' "$1"; }
{ printf '%s system_u:object_r:bin_t:s0 %s' "$(subject init_t)" "$(cat /sys/fs/selinux/class/process/index)" >&3; service=$(cut -d: -f3 <&3); } 3<>/sys/fs/selinux/create
printf "system_u:system_r:%s:s0" "$service" >/proc/self/attr/current || fail "no type for a service"; echo "The agents are $service."

# The nested machine keeps these changes in memory. With no config, `mount` would drop `context`.
chcon system_u:object_r:root_t:s0 /; chcon -h system_u:object_r:lib_t:s0 /lib /lib64; chcon -h system_u:object_r:bin_t:s0 /bin; chmod 666 /dev/kvm
mkdir -p /etc/selinux /usr/lib/decant "$W"/{usr,debian}; : >/etc/selinux/config; mount -n --bind /usr "$W/usr"; mount -n --bind "$ROOT/usr" "$W/debian"
# The shared storage passes for NFS, but for a part that keeps labels.
mv "$W/shared/guest" "$W"; mount -n -t tmpfs -o context=system_u:object_r:nfs_t:s0 nfs "$W/shared"; cp "$W/guest" "$W/shared"
mkdir "$W/shared/labelled" "$W/labelled"; chcon system_u:object_r:virt_image_t:s0 "$W/labelled"

# Labels a host's files as the policy would have them. /usr comes from the outer machine, which has no labels.
cat >"$W/label" <<END
mount -n -t selinuxfs none /sys/fs/selinux; mount -n --bind $W/labelled /srv/vms/labelled
umount -n /dev/kvm
runcon $(subject unconfined_t) mount -n -t overlay debian -o lowerdir=$W/debian:$W/usr,context=system_u:object_r:lib_t:s0 /usr
mkdir -p /run/libvirt/qemu /run/lib; mount -n --bind /run/lib /usr/lib/decant
programs='/usr/bin/qemu-system-x86_64 /usr/sbin/libvirtd /usr/bin/dash /usr/bin/cat /usr/bin/env'
for it in \$programs; do cp \$it /run; mount -n --bind /run/\${it##*/} \$it; done
setfiles -F /etc/selinux/default/contexts/files/file_contexts /etc /var /var/lib/libvirt/qemu/ram /run /dev \$programs
chcon --reference /usr/lib /usr/lib/decant
END
start_libvirtd() {
    mkdir "$W/$1/etc/selinux"; cp "$ROOT/etc/selinux/config" "$W/$1/etc/selinux"; cp -r "$policy" "$W/$1/etc/selinux/default"
    on "$1" sh -e "$W/label" || fail "labels on $1"
    sed -i "s/security_driver = 'none'/security_driver = 'selinux'/" "$W/$1/etc/libvirt/qemu.conf"
    touch "$W/$1-libvirtd.log"; chcon -t virt_log_t "$W/$1-libvirtd.log"
    daemon "$1" libvirtd runcon "$(subject virtd_t)" libvirtd --listen
    await 300 v "$1" capabilities || fail "libvirtd on $1"
}
host a; host b
# The nested machine's own processes have no proper labels.
trap 'echo 0 >/sys/fs/selinux/enforce' EXIT; dmesg -C; echo 1 >/sys/fs/selinux/enforce

denials() { dmesg | grep -o 'denied.*' | sed -E 's/ (pid|ino|dev)=[^ ]*//g; s/system_u:[a-z_]*://g; s/:c[0-9]+,c[0-9]+//g' | sort | uniq -c; }
is_confined() { grep -Eqa ':svirt_t:s0:c[0-9]+,c[0-9]+' "/proc/$(qemu_pid "$@")/attr/current" && grep -q 1 /sys/fs/selinux/enforce; }
# Debian's policy allows no emulated guest. In the nested machine, QEMU's emulator corrupts a vCPU that runs on CPU 0.
export EDIT="s/<domain type='qemu'/<domain type='kvm'/; s|<devices>|<cputune><vcpupin vcpu='0' cpuset='1-3'/></cputune>&|"
# The stream copies a disk, and an unlisted server is used, only between hosts that trust each other.
[[ $1 = stream || $1 = network ]] || {
    distrust
    # The labels that the package's files have.
    chcon -t bin_t "$W"/[ab]/etc/libvirt/hooks/qemu.d/decant* "$W/bin" "$W/bin/decant"
}
start_decant() { [ -n "$POLICY" ] || load "$ROOT/etc/selinux/with-decant"; fleet a b; }
case $1 in
memory)
    boot_confined web "$(disk /srv/vms/web.qcow2)"; start_decant
    doctor_says a '^ok vmm.libvirt: .* under SELinux'
    on b chcon -R -t var_t /usr/lib/decant; stays_for_its_library web; on b chcon -R -t lib_t /usr/lib/decant; dmesg -C
    move web b decant; move web a decant postcopy ;;
refusals)
    boot_confined db "$(disk /srv/vms/labelled/db.qcow2)"; label=$(stat -c %C "$W/labelled/db.qcow2")
    if [ -z "$POLICY" ]; then doctor_says a '^warning vmm.libvirt: .*SELinux policy lacks' '^failed kernel: .*SELinux'; fi
    start_decant; await 200 listed db || fail "db is not listed"
    decant vm migrate db --to b >"$W/said" 2>&1
    [ "$(stat -c %C "$W/labelled/db.qcow2")" = "$label" ] || bug "the disk of a running guest was relabelled"
    grep -q 'keeps SELinux labels' "$W/said" || bug "db is not refused for its labels: $(cat "$W/said")"
    goes_on a db; fine "it was refused, unharmed" ;;
stream) start_decant; move_by_stream stream ;;
local) start_decant; move_local_disk local ;;
network) start_decant; move_network_disk ;;
log) . "$LIB/loader-kills.sh"; boot_confined web "$(disk /srv/vms/web.qcow2)"; start_decant; outlives_its_loader web ;;
*) fail "which?" ;;
esac
denials; ! denials | grep -q 'decant\|userfaultfd' || bug "SELinux denied something of decant's"
fine "it moved there and back, confined"
