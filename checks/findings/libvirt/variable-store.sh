#!/bin/bash
# Under libvirt 12, a guest has its UEFI variables in a <varstore>. It must not move while another domain on b names that file, or while b has no
# room for them. Once it does, what the file held must have been saved, and a must keep no copy, though that was written during the move.
export SUITE=forky
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; directory=/var/lib/libvirt/qemu/varstore; file=$directory/web.json
# variables NAME DATA
variables() { echo '{"version": 2, "variables": [{"guid": "8be4df61-93ca-11d2-aa0d-00e098032b8c", "name": "'"$1"'", "attr": 7, "data": "'"$2"'"}]}'; }
mkdir -p "$W"/{a,b}$directory; on b mount -n -t tmpfs -o size=64k small $directory || fail mount
variables Blank 00 >"$W/shared/blank.json"; variables OfWeb "$(printf %016384d 0)" >"$W/a$file"; variables OfOther 00 | on b tee $file >/dev/null
OS="<loader type='rom' format='raw'>/usr/share/seabios/bios-256k.bin</loader><varstore template='/srv/vms/blank.json' path='$file'/>"
boot a web; define b other; fleet a b
migrate web b; on b grep -q OfOther $file || bug "another domain's variables are overwritten"
v b undefine --keep-nvram other || fail undefine
! on b dd if=/dev/zero of=$directory/filler 2>/dev/null || fail "it is not full"
migrate web b; grep -q 'has not written the UEFI variables' "$W/outcome" || bug "it has moved without its variables"
grep -rq OfOther "$W/b/var/lib/libvirt/decant/files" || bug "what the file held is saved nowhere"
on b rm $directory/filler $file; hold web Precopy; migrate web b &
held web Precopy; touch "$W/a$file"; release web Precopy; wait $!
{ runs b web && on b grep -q OfWeb $file; } || bug "it does not move with its variables"
await 15 eval "! ls $W/a$file*" || bug "its variables stay on a"
fine "its variables have arrived, and no others are lost"
