#!/bin/bash
# A move is ordered just after a backup has begun. It must be refused at once, and hold up no other call on the domain.
# control: it is ordered 7 s later. virsh: the move is stock libvirt's.
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
chmod 777 "$W/shared"; host a; host b; boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; await 60 listed web || fail "web is not listed"
echo "<domainbackup mode='pull'><server transport='unix' socket='/srv/vms/nbd'/></domainbackup>" >"$W/backup.xml"
v a backup-begin web "$W/backup.xml" >/dev/null || fail "backup"
[ -z "$CONTROL" ] || sleep 7
if [ "$1" = virsh ]; then v a migrate --live --p2p web qemu+tcp://b/system; else decant vm migrate web --to b; fi & move=$!
sleep 1; began=$SECONDS; v a domblkinfo web vda >/dev/null
if wait $move || ! runs a web; then bug "the move was not refused"; fi
took=$((SECONDS - began))
[ $took -lt 20 ] || bug "the move's offer made libvirt wait for itself, and its refusal or a query on the domain took $took s"
fine "the refusal and the query took $took s"
