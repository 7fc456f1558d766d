#!/bin/bash
# mount-on-the-destination.sh inner|latin1|stale|control: `inner`: only b has a mount within the guest's virtiofs share. `latin1`: its name is not UTF-8. `stale`: the share is read-only, and b has not mounted it,
# but has an old copy below the mount point. The move must be refused. In the control both hosts have the same mount there, and it must move.
# shellcheck disable=SC1091,SC2015,SC2016,SC2034,SC2086
export TRUST=1
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
cp /var/cache/decant-lab/trixie+backends/usr/libexec/virtiofsd $W/bin
mkdir -p $W/shared/files/data $W/other/data; echo same | tee $W/shared/files/README >$W/other/README; echo new >$W/shared/files/data/db; echo old | tee $W/other/db >$W/other/data/db
host a; host b
case $1 in
latin1) name=$'caf\351'; mkdir $W/shared/files/$name; on b mount -n --bind $W/other /srv/vms/files/$name ;;
inner) on b mount -n --bind $W/other /srv/vms/files/data ;;
stale) on a mount -n -o bind,ro $W/shared/files /srv/vms/files; on b mount -n --bind $W/other /srv/vms/files ;;
control) for h in a b; do on $h mount -n --bind $W/other /srv/vms/files/data; done ;;
esac
boot a web "<filesystem type='mount'><driver type='virtiofs'/><binary path='$W/bin/virtiofsd'><sandbox mode='chroot'/></binary><source dir='/srv/vms/files'/><target dir='files'/></filesystem>" "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
served() { local p; for p in /proc/[0-9]*; do [ "$(cat $p/comm 2>/dev/null)" != virtiofsd ] || [ ! $p/ns/uts -ef /proc/${INIT[$1]}/ns/uts ] || cat $p/root/data/db 2>/dev/null; done | head -n 1; }
before=$(served a); fleet a b; migrate web b
if ! runs b web; then
    [ $1 != control ] || bug "the same mounts are refused: $(cat $W/outcome)"
    runs a web && grep -aq /srv/vms/files $W/outcome || fail "the move"; fine "it is refused"
fi
[ $1 != latin1 ] || bug "the guest has moved onto a mount that its source lacks"
[ "$before" = "$(served b)" ] || bug "the guest's virtiofsd served '$before' for data/db on a, and serves '$(served b)' on b"; fine "it serves '$before'"
