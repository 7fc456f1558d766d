#!/bin/bash
# b lacks decant's hook, so the QEMU of a call that is passed on has no library of decant's. Just before Finish, while b's agent stands
# still, another file is mounted over the disk there. The guest must not run on that file.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
for h in a b; do TABLE=$PROXY host $h; done; image=/srv/vms/web.qcow2
on b mount -n --make-rshared /
boot a web "$(disk $image)"; on a cp -a $image /srv/vms/other; start_proxy
echo "306: kill -STOP ${AGENT[b]}; nsenter -t ${INIT[b]} -m mount -n --bind /srv/vms/other $image" >"$W/steps"
python3 "$LIB/relay.py" 10.9.0.1:16509 "${ADDRESS[b]}:16509" steps "$W/steps" 2>/dev/null & disown
await 60 v a -c qemu+tcp://10.9.0.1/system list || fail "no relay"
v a -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p --listen-address 0.0.0.0 --migrateuri tcp://b web qemu+tcp://10.9.0.1/system &
await 90 eval "runs b web || ! kill -0 $!" || fail "the call does not end"
for file in /proc/"$(qemu_pid b web)"/fd/*; do
    [ ! "$file" -ef "$W/shared/other" ] || bug "the guest has moved onto another file"
done
fine "the guest has its own disk"
