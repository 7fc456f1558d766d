#!/bin/bash
# Through the proxy, `virsh migrate --persistent --undefinesource` moves a domain whose definition names an emulator that only the source has.
# The call must fail with the guest on its source, and not succeed with neither flag honoured.
. "$(dirname "$0")/lib/hosts.sh"
TABLE=$PROXY; host a; host b; boot a web
mkdir "$W/a/var/opt"; ln -s /usr/bin/qemu-system-x86_64 "$W/a/var/opt/qemu"; EMULATOR=/var/opt/qemu define a web
by_proxy web --persistent --undefinesource
runs a web || bug "it has moved, and is defined on: $(for h in a b; do v $h list --all --persistent --name | grep -q web && echo $h; done)"
grep -q 'would not take its definition.*/var/opt/qemu' "$W/outcome" || bug "the refusal does not give its cause"
[ -z "$(v b list --all --name)" ] || bug "the probe is left"
fine "it is refused before the move"
