#!/bin/bash
# The scripts' libraries make their own namespaces, whatever variables they inherit.
# Namespaces round this script stand for the real machine.
[ "$1" = inside ] || exec unshare --mount --net "$0" inside
mine=$(mktemp -d); trap 'umount -q "$mine/w"; rm -r "$mine"' EXIT; mkdir "$mine/w"
for library in libvirt/lib/hosts.sh fleet/lib/fleet.sh pages/lib/fleet.sh host/lib.sh; do
    echo ". $PWD/checks/findings/$library; readlink /proc/self/ns/net" >"$mine/script"
    found=$(W=$mine/w INSIDE=$mine/w IN_NAMESPACES=1 bash "$mine/script" | tail -n 1)
    [[ $found = net:* ]] || { echo "SET-UP FAILED: $library: $found"; exit 2; }
    [ "$found" != "$(readlink /proc/self/ns/net)" ] || { echo "BUG: $library acts on the machine itself"; exit 1; }
done
echo "OK: each library has its own namespaces"
