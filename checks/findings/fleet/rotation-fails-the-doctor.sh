#!/bin/bash
# rotation-fails-the-doctor.sh [control]: a host is retired and revoked, and a new one set up. Later the authority is replaced by the three steps
# of cli.md, with `renew --online` as the second. A rollout must then pass. With `control` nothing was ever revoked.
# shellcheck source=lib/fleet.sh
. "$(dirname "$0")/lib/fleet.sh"
CA=$W/authority; cp -r "$W/certs" "$CA"; export DECANT_CERTS=$CA/operator  # $W/certs now stands for the machines' own copies.
HOOK=/bin/true; fleet a b; boot web a
[ "$1" = control ] || show decant certs revoke --dir "$CA" "$CA/hosts/d" || broken revoke
rm -r "$CA"/hosts/{d,liar} "$W/certs/hosts/c"; cp -r "$CA/hosts/c" "$W/certs/hosts/"; new_host c; add c
copy_ca() { for holder in controller hosts/{a,b,c}; do cp "$CA/ca.pem" "$W/certs/$holder/"; done; sleep 2; }
{ show decant certs rotate-ca --dir "$CA" && copy_ca; } || broken "step 1"
show decant certs renew --dir "$CA" --online || broken "step 2"
{ show decant certs retire-old-ca --dir "$CA" && copy_ca; } || broken "step 3"
show decant doctor || show decant certs publish-revocations --dir "$CA"  # As the doctor advises.
show decant doctor || broken "the fleet's doctor"
show decant rollout start c --no-reboot --check-timeout 10s && fine "the rollout passes after the rotation"
grep -q crl.pem "$W/out" || broken "the rollout failed for another cause"
bug "after the manual's three steps, a host fails the doctor for its crl.pem, and so fails every rollout"
