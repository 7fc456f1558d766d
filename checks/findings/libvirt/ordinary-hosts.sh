#!/bin/bash
# ordinary-hosts.sh CASE: hosts between which `virsh migrate` works. A drain must too.
#   bridge      the guests' bridge has a name of the site's own, and the destination has been emptied and rebooted
#   noexec      /var is mounted `noexec`; the engine must still carry the domain
#   networks    libvirt starts its networks only at the first call about them, as its modular daemons do
#   tls HOSTS   the libvirt of those hosts has `migrate_tls_force`; QEMU's stream must carry the domain. With `local` it copies a disk
#   hook        the destination's hook activates a shared volume; its first version activates another, which must be refused
#   medium      the destination lacks a CD with `startupPolicy='optional'`
#   mount       the shared storage is mounted with no options, as before an upgrade; `decant-storage.service` must see to that
[ "$3" != local ] || export TRUST=1
[ "$1" != networks ] || export SUITE=trixie+devices
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
CARD='' ENGINE=decant
for h in a b; do
    [[ $1 = tls && $2 = *$h* ]] && QEMU_CONF='migrate_tls_force = 1' || QEMU_CONF=
    TABLE="devices = ['/run/vg/*']" host $h
done
make_bridge() { on "$1" sh -c "ip link add $2 type bridge; ip link set $2 up" || fail "no bridge"; }
case $1 in
bridge)
    make_bridge a br-lan; make_bridge b br-lan
    CARD="<interface type='bridge'><source bridge='br-lan'/><model type='virtio'/></interface>"
    boot b db "$CARD"; start_agent b
    await 60 grep -q 'found a domain' "$W/b-agent.log" || fail "db is not found"
    v b destroy db; v b undefine db; power_off b; power_on b; make_bridge b br-lan ;;
noexec)
    on b mount -n -o remount,bind,noexec /var || fail "noexec"
    # The agent then installs its library in /usr, which is read-only on these hosts.
    mkdir "$W"/b/{upper,work}
    on b mount -n -t overlay writable -o "lowerdir=/usr/lib,upperdir=$W/b/upper,workdir=$W/b/work" /usr/lib || fail "no /usr/lib" ;;
tls)
    [ "$3" = local ] && place=/var/lib/libvirt/images || place=/srv/vms
    ENGINE=libvirt CARD=$(disk "$place/web.qcow2") ;;
hook)
    truncate -s 16M "$W"/{lun,other}; mkdir -p "$W"/{a,b}/run/vg
    block_device a /run/vg/web "$W/lun"; block_device a /run/vg/other "$W/other"
    activates() {
        # shellcheck disable=SC2016
        printf '#!/bin/sh\ncat >/dev/null\ncase $2 in prepare) mknod /run/vg/web b %s ;; release) rm /run/vg/web ;; esac\n' \
            "$(stat -c '0x%t 0x%T' "$W/a/run/vg/$1")" | install /dev/stdin "$W/b/etc/libvirt/hooks/qemu"
    }
    activates other; end "${LIBVIRTD[b]}"; start_libvirtd b
    CARD="<disk type='block'><driver type='raw' cache='none'/><source dev='/run/vg/web'/><target dev='vda' bus='virtio'/></disk>" ;;
medium)
    head -c 1M /dev/urandom >"$W/a/var/lib/libvirt/images/tools.iso"
    CARD="<disk type='file' device='cdrom'><driver type='raw'/><target dev='sda' bus='sata'/><readonly/>
        <source file='/var/lib/libvirt/images/tools.iso' startupPolicy='optional'/></disk>" ;;
mount)
    mount_anew() { on b sh -ec "umount -nl /srv/vms; mount -n --bind -o noexec $W/shared /srv/vms" || fail "mount"; }
    protect() { on b decant protect-storage --config "$W/b/agent.toml" 2>&1; }
    # shellcheck disable=SC2317,SC2329 # `await` calls it.
    is_inert() { on b grep -q ' /srv/vms [^ ]*nodev,noexec[^ ]*nosymfollow' /proc/self/mountinfo; }
    mount_anew; mkdir "$W/shared/images"; ln -s ../guest "$W/shared/images/latest"
    [[ $(protect) = *images/latest* ]] || bug "an operator's link is not named"
    on b test -e /srv/vms/images/latest || bug "an operator's link is broken"
    rm "$W/shared/images/latest"; protect; is_inert || bug "the storage is not protected"
    # A peer's link must not get the storage mounted without that.
    ln -s /etc/passwd "$W/shared/images/latest"
    mount_anew; daemon b storage decant protect-storage --config "$W/b/agent.toml" --watch
    await 60 is_inert || bug "the storage is not protected after a reboot"
    mount_anew; await 60 is_inert || bug "the storage is not protected when it is mounted late" ;;
networks)
    echo "<network><name>lan</name><forward mode='bridge'/><bridge name='br0'/></network>" >"$W/lan.xml"
    for h in a b; do make_bridge $h br0; v $h net-define "$W/lan.xml" || fail "no network"; done
    v a net-start lan; echo "socket = '/run/relay.sock'" >>"$W/b/agent.toml"; : >"$W/asleep"
    daemon b relay python3 "$LIB/relay.py" /run/relay.sock /run/libvirt/libvirt-sock run 52 "$W/asleep" "virsh -q net-start lan"
    CARD="<interface type='network'><source network='lan'/><model type='virtio'/></interface>" ;;
esac
boot a web "$CARD"; fleet a b; await 60 listed web || fail "web is not listed"
if [ "$1" = hook ]; then
    migrate web b
    ! runs b web || bug "the guest runs on another disk"
    await 60 advances a web || bug "the guest does not run on"
    grep -q 'is the device' "$W/outcome" || bug "the move has failed before the hook's device was proven"
    await 60 test ! -e "$W/b/run/vg/web" || bug "the hook has not released the device"
    activates web; migrate web b; await 60 advances b web || bug "web does not run on b"
    fine "the guest has moved, onto its own disk"
fi
await 30 decant host drain a --dry-run || bug "the dry run fails: $(decant host drain a --dry-run 2>&1)"
timeout 90 decant host drain a >"$W/drain" 2>&1 || bug "the drain fails: $(tail -n 3 "$W/drain")"
await 60 advances b web || bug "web does not run on b"
decant migration list --json | grep -q "\"engine\": *\"$ENGINE\"" || bug "$ENGINE has not carried it"
[ "$1" != medium ] || ! v b domblklist web | grep tools.iso || bug "the drive is not empty"
fine "the host is drained"
