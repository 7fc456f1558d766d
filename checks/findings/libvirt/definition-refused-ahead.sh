#!/bin/bash
# Through the proxy, `virsh migrate --persistent --undefinesource` moves a domain whose definition names an emulator that only the source has.
# The call must fail with the guest on its source, and not succeed with neither flag honoured. dry-run: a controller's must foresee that.
. "$(dirname "$0")/lib/hosts.sh"
[ "$1" = dry-run ] || TABLE=$PROXY
COMMON="emulators = ['/usr/bin/qemu-system-x86_64', '/var/opt/qemu']"; host a; host b; boot a web
mkdir "$W/a/var/opt"; ln -s /usr/bin/qemu-system-x86_64 "$W/a/var/opt/qemu"; EMULATOR=/var/opt/qemu define a web
if [ "$1" = dry-run ]; then
    fleet a b; await 60 listed web || fail "web is not listed"
    await 60 eval 'decant vm migrate web --to b --dry-run 2>&1 | grep -q "would not take its definition"' || bug "the dry run promises the move"
    fine "the dry run knows"
fi
by_proxy web --persistent --undefinesource
runs a web || bug "it has moved, and is defined on: $(for h in a b; do v $h list --all --persistent --name | grep -q web && echo $h; done)"
grep -q 'would not take its definition.*/var/opt/qemu' "$W/outcome" || bug "the refusal does not give its cause"
[ -z "$(v b list --all --name)" ] || bug "the probe is left"
fine "it is refused before the move"
