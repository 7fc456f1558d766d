#!/bin/bash
# define-interrupted.sh none|own: b's libvirtd defines the domain in Finish, and its answer is lost. b had no definition, or one of its own.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = \"$W/relay.sock\"" host b
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" drop 306 "$W/struck" &
device=$(disk /srv/vms/web.qcow2); boot a web "$device"
[ "$1" = none ] || define b web "$device" "<title>b's own</title>"
before=$(v a dumpxml --inactive --migratable web)
fleet a b; await 60 listed web || fail "web is not listed"
timeout 120 decant vm migrate web --to b 2>&1 | tail -n 1
[ -e "$W/struck" ] || fail "b defined nothing"
await 60 runs b web && await 60 eval '[ -z "$(v a list --all --name)" ]' || bug "the VM did not move"
[ "$(v b dumpxml --inactive --migratable web)" = "$before" ] || bug "b lacks the definition that a had"
fine "b has the definition"
