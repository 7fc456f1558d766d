#!/bin/bash
# usage: removed | restart | source. An agent gets SIGTERM in the precopy of libvirt's own migration, as from the package.
#   removed: b's stays away.  restart: it comes back.
#   source: a's stays away, and the move is cancelled.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; throttle a 2mbit
FILL=64 boot a web "$(disk /srv/vms/web.qcow2)" "$BY_LIBVIRT"; v a autostart web >/dev/null
fleet a b; await 60 listed web && decant vm migrate web --to b --no-wait && await 60 phase active || fail "no move"
h=b; [ $1 != source ] || h=a
has_stopped() { ! kill -0 ${AGENT[$h]}; }
# The precopy lasts until the link is freed. An agent that does not wait for it stops after 10 s.
kill ${AGENT[$h]}; await 15 has_stopped
[ $1 = source ] || throttle a 10gbit
await 120 has_stopped || fail "the agent does not stop"
[ $1 != restart ] || start_agent b
[ $1 != source ] || v a domjobabort web 2>/dev/null
await 120 eval '! v a domjobinfo web | grep -q Unbounded' || fail "the move does not end"
await 60 eval 'runs a web || runs b web'
decant migration list; echo "a: $(state a web); b: $(state b web)"
runs a web && h=a || h=b
runs $h web && await 60 advances $h web || bug "the guest is left paused"
v $h suspend web && v $h resume web || bug "the guest can never be resumed from a pause"
await 60 eval "v $h list --autostart --name | grep -qx web" || bug "it has lost its autostart"
fine "the guest runs on $h"
