#!/bin/bash
# shellcheck disable=SC1091,SC2034,SC2154
# usage: [control]. b's agent refuses 20 requests of host a (2 in the control). Then a's proxy sends it a domain, and b's agent dies once it has
# started that QEMU. The request must be in b's audit trail.
export TRUST=1
. checks/findings/libvirt/lib/hosts.sh
COUNT=20; [ "$1" != control ] || COUNT=2
TABLE=$PROXY; MIB=32 FILL=4; host a; host b; start_proxy; boot a web
dir=$W/certs/hosts/a
for _ in $(seq $COUNT); do
    curl -s --noproxy '*' --cacert "$dir/ca.pem" --cert "$dir/cert.pem" --key "$dir/key.pem" --resolve "b.host.decant:7401:${ADDRESS[b]}" \
        -d '{}' -o /dev/null https://b.host.decant:7401/v2/granted-disks || fail curl
done
on a timeout 60 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p web qemu+tcp://b/system >/dev/null 2>&1 &
for _ in $(seq 6000); do [ ! -s "$W/b/run/libvirt/qemu/web.pid" ] || break; sleep 0.005; done
end "${AGENT[b]}"
grep -q 'starting up' "$W/b/var/log/libvirt/qemu/web.log" || fail "b started no QEMU"
grep audit "$W/b-agent.log" | tail -n 2 | cut -c-170
grep -q 'audit: asked.*incoming-granted' "$W/b-agent.log" || bug "b started a QEMU at a's request, and its audit trail has no line of that"
fine "the request is in the trail"
