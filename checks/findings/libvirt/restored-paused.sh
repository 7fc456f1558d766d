#!/bin/bash
# restored-paused.sh drain|proxy [control]: an owner suspends a domain. It is then saved and started again, as libvirt-guests does over
# its host's reboot, and so is still paused. It must move, and stay paused. With `control` it is only suspended.
# shellcheck source=lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
[ "$1" = drain ] || TABLE=$PROXY
host a; host b; boot a web "$(disk /srv/vms/web.qcow2)"; v a suspend web >/dev/null
[ "$2" = control ] || v a 'managedsave web; start web' >/dev/null || fail "the save"
if [ "$1" = drain ]; then
    fleet a b; await 60 listed web . || fail "it is not listed"; decant vm list | tail -n 1
    timeout 60 decant host drain a 2>&1 | tail -n 2 | cut -c-200
else
    by_proxy web --persistent --undefinesource
fi
echo "on a: $(state a web); on b: $(state b web)"
runs b web && bug "the move has resumed a guest that its owner had suspended"
[[ $(state b web) = paused* ]] && fine "it has moved, and is paused"
{ v a migrate --live --p2p --unsafe web qemu+tcp://b/system && [[ $(state b web) = paused* ]]; } || fail "libvirt does not move it either"
bug "decant cannot move the suspended domain, which libvirt alone moves"
