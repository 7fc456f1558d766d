#!/bin/bash
# forgotten-domain.sh: libvirt fails to write a transient domain's first definition, and forgets the domain. Its host is then drained.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
host a; xml web >"$W/domain.xml"; v a create "$W/domain.xml" || fail create
fleet a; await 60 listed web || fail "web is not listed"
mkdir -p "$W/a/etc/libvirt/qemu/web.xml.new"; v a define "$W/domain.xml"
{ ! runs a web && await 60 advances a web && await 60 eval '! listed web'; } || fail "libvirt has not forgotten it"
timeout 100 decant host drain a 2>&1 | tee "$W/said"
! grep -q 'may be rebooted' "$W/said" || bug "a host is drained, with a guest on it"
grep -q 'libvirt has forgotten .web' "$W/said" || bug "nothing says why the drain does not end"
end "${LIBVIRTD[a]}"; start_libvirtd a
await 60 listed web || bug "a restart of libvirtd does not bring it back"
fine "the drain names the domain, and its remedy works"
