#!/bin/bash
# a serves an idle disk of b's guest. The server is restarted, and QEMU connects again only at its next request.
# a must not be called drained until that server has stopped.
# shellcheck disable=SC1091
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
host a; host b; truncate -s 16M "$W/data"
serve() { on a qemu-nbd --fork --pid-file "$W/server" -t --shared 0 -f raw -x data -b 10.9.0.2 "$W/data" >>"$W/nbd.log" 2>&1 || fail "the server"; }
serve; boot b web "$(nbd_disk vda data 10.9.0.2 | sed "s|</source>|<reconnect delay='10'/>&|")"
end "$(cat "$W/server")"; serve
[ -z "$(on a ss -Htn state established sport 10809)" ] || fail "the guest has connected again"
fleet a b
! timeout 120 decant host drain a >"$W/outcome" 2>&1 || bug "a host that listens for a guest's disk is called drained"
grep "serves NBD at 10.9.0.2:10809" "$W/outcome" || bug "the drain does not say why: $(cat "$W/outcome")"
end "$(cat "$W/server")"
await 60 decant host drain a || bug "it is not drained once its server has stopped"
fine "it is drained only once its server has stopped"
