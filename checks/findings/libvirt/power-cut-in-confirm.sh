#!/bin/bash
# The proxy's caller has a local disk copied, and the source loses power as it is about to end its old copy.
# It must not start the domain on the disk that it has left, with or without its agent.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE="$PROXY"$'\n'"socket = '$W/relay.sock'" host a; TABLE=$PROXY host b
echo "307: touch $W/confirming; sleep infinity" >"$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk /var/lib/libvirt/images/web.qcow2)"; HOST=b disk /var/lib/libvirt/images/web.qcow2 >/dev/null
by_proxy web --persistent --undefinesource --copy-storage-all &
await 120 test -e "$W/confirming" || fail "no Confirm"
runs b web || fail "it has not moved"
power_off a; power_on a
! v a start web || bug "it has started on the disk that it left"
sed -i /^socket/d "$W/a/agent.toml"; start_agent a
await 60 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save" || bug "its start is barred for good"
! v a start web || bug "it has started on the disk that it left, with its agent up"
fine "it did not start on the older disk"
