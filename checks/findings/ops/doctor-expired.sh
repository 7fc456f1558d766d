#!/bin/bash
# usage: [expired|valid]. Host a's certificate is no longer accepted, but the controller's connection to it is older than that.
. "$(dirname "$0")/../fleet/lib/fleet.sh"
mode=${1:-expired}
[ $mode != expired ] || { rm -r $W/certs/hosts/a; decant certs issue --dir $W/certs --host a --valid-for 10s >/dev/null; }
fleet a b; boot web a
sleep 12
PATIENCE=20 show decant host drain a --timeout 10s && fine "a can be drained"
show decant host list
show decant doctor && bug "the doctor exits with 0, though no VM can leave or enter a"
fine "the doctor fails"
