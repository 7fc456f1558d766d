#!/bin/bash
# share.sh share|read-only|inner|variables [proxy] [by-stream]: b has other storage than a where the guest has a virtiofs share, one that no marker
# can be made in, a mount within its share, or its UEFI variables. The move must be refused, and work once b has mounted the same.
# A check is `condition && condition || bug`.
# shellcheck disable=SC2015
export TRUST=1
# shellcheck source=checks/findings/backends/lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
[ "$2" != proxy ] || TABLE+=$'\n'$PROXY
get_virtiofsd; host a; host b; mkdir -p "$W/files" "$W/shared/files/inner"; echo old >"$W/files/earlier"
point=/srv/vms/files; [ "$1" != inner ] || point+=/inner
options=bind; [ "$1" != read-only ] || options+=,ro
on a mount -n -o $options "$W/files" $point
if [ "$1" = variables ]; then
    truncate -s 64K "$W/files/vars.fd" "$W/shared/template.fd"; chmod 666 "$W/files/vars.fd"
    OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/template.fd'>$point/vars.fd</nvram>" boot a web
else
    boot a web "<filesystem type='mount'><driver type='virtiofs'/><binary path='$W/bin/virtiofsd'><sandbox mode='chroot'/></binary>
        <source dir='/srv/vms/files'/><target dir='files'/></filesystem>" "$SHARED_RAM"
fi
if [ "$2" = proxy ]; then
    by_proxy web; runs a web && grep -q $point "$W/outcome" && fine "it is refused" || bug "it is not refused"
fi
fleet a b; is_refused $point
on b mount -n -o $options "$W/files" $point
migrate web b; runs b web || bug "it is refused with its storage mounted too"
await 30 eval "! ls -A '$W/files' | grep -q decant" || bug "a marker is left"
fine "it moves only to a host that has its storage"
