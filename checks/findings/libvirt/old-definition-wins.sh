#!/bin/bash
# The destination has an older definition of the domain, from before its disk got an overlay. In postcopy a tenant sets its title there, by `virsh edit` or with `desc` by that command.
# The domain must end with its present definition. control: the title is set after the move. virsh: the same by stock libvirt's postcopy.
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
DISK=$(disk /srv/vms/web.qcow2); DISK=${DISK/<\/disk>/"<address type='pci' bus='0' slot='16'/></disk>"}
FILL="D 64" define b web "$DISK"; FILL="D 64" boot a web "$DISK"
v a snapshot-create-as web --disk-only --no-metadata --diskspec vda,file=/srv/vms/overlay.qcow2 >/dev/null || fail "snapshot"
if [ "$1" = virsh ]; then
    throttle a 20mbit
    v a migrate --live --p2p --persistent --undefinesource --postcopy --timeout 1 --timeout-postcopy web qemu+tcp://b/system & move=$!
    await 60 runs b web || fail "no postcopy"
else
    fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit
    decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
    to_postcopy web; await 20 listed web ' b .*postcopy' || fail "it is not listed on b"
fi
title() { v b desc web --live --config --title "my server"; echo "virsh desc: exit $?"; }
if [[ " $* " != *" desc "* ]]; then
    # shellcheck disable=SC2016
    printf '#!/bin/sh\nsed -i "s|</uuid>|&<title>my server</title>|" "$1"\n' >"$W/bin/editor"; chmod +x "$W/bin/editor"
    title() { TMPDIR=$W VISUAL=$W/bin/editor v b edit web; echo "virsh edit: exit $?"; }
fi
sleep 1; [ -n "$CONTROL" ] || title &
sleep 2; throttle a 10gbit; wait $move || fail "the move failed"; wait
[ -z "$CONTROL" ] || title
tail -n 1 "$W/outcome" 2>/dev/null; sleep 2
echo "it runs on: $(v b domblklist web | xargs); b defines: $(v b domblklist web --inactive | xargs); a defines: $(v a domblklist web --inactive 2>/dev/null | xargs)"
v b 'destroy web; start web' >/dev/null || fail "restart"
v b domblklist web | grep -q overlay || bug "the move completed with no warning, and its definition is gone: the guest restarts on its old base image, without what it wrote since"
fine "it has its definition"
