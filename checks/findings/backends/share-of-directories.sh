#!/bin/bash
# A guest has a read-only virtiofs share that both hosts mount, with files only in its subdirectories. It must move.
export TRUST=1
# shellcheck source=checks/findings/backends/lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
get_virtiofsd; mkdir -p "$W/shared/files/lib"; echo old >"$W/shared/files/lib/earlier"
for each in a b; do host $each; on $each mount -n -o bind,ro "$W/shared/files" /srv/vms/files; done
boot a web "<filesystem type='mount'><driver type='virtiofs'/><binary path='$W/bin/virtiofsd'><sandbox mode='chroot'/></binary>
    <source dir='/srv/vms/files'/><target dir='files'/></filesystem>" "$SHARED_RAM"
fleet a b; migrate web b
runs b web || bug "a share that both hosts have is refused"
fine "it has moved"
