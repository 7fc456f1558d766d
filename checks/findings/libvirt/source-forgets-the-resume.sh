#!/bin/bash
# shellcheck disable=SC1091,SC2034,SC2154,SC2317
# usage: [control]. Under the proxy, a guest runs on b in postcopy, and a has heard so. b loses power, and a's agent restarts
# (not in the control). The operator then says `vm resolve --resume --local`, which must be refused.
export TRUST=1
. checks/findings/libvirt/lib/hosts.sh
MIB=64 FILL=40 TABLE="$PROXY"$'\nproxy_timeout_s = 5'
host a; host b; boot a web; throttle a 10mbit; start_proxy
P=(timeout 90 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock')
on a "${P[@]}" migrate --live --p2p --postcopy web qemu+tcp://b/system >"$W/outcome" 2>&1 &
forced() { on a "${P[@]}" migrate-postcopy web; runs b web; }
await 60 forced || fail "no postcopy: $(cat "$W/outcome")"
downtime() {
    curl -s --noproxy '*' --cacert "$DECANT_CERTS/ca.pem" --cert "$DECANT_CERTS/cert.pem" --key "$DECANT_CERTS/key.pem" \
        --resolve a.host.decant:7401:10.9.0.2 https://a.host.decant:7401/v2/report | jq -e '.migrations[0].stats.downtime_us'
}
await 20 downtime || fail "a has not heard of the resume"
await 20 grep -q tick "$W/b/var/log/libvirt/qemu/web.console" || fail "the guest does not run on b"
sleep 2; echo "ticks on b: $(ticks b web); a's downtime: $(downtime)"
power_off b
[ "$1" = control ] || { end "${AGENT[a]}"; start_agent a; }
resolved() { on a decant vm resolve web --resume --local="$W/a/agent.toml" >"$W/resolve" 2>&1 || grep -q stale "$W/resolve" || ! sleep 1; }
await 70 resolved || fail "no held copy: $(cat "$W/resolve")"
echo "a's downtime: $(downtime); $(cat "$W/resolve")"
advances a web && bug "the guest had run on b, and a had heard so; its stale copy runs again"
fine "the stale copy was refused"
