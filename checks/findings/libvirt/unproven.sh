#!/bin/bash
# unproven.sh engine|restart: a move of a domain whose disks nobody has vouched for. It plays the controller.
#   engine    as an earlier release, which asks for no proof. b has an old copy of the disk under the mount point.
#   restart   a's agent restarts after the proof, and the disk is resized once b's QEMU has read its size.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
devices=$(disk /srv/vms/web.qcow2)
[ "$1" != engine ] || on b sh -c "umount -n /srv/vms && cp $W/shared/* /srv/vms" || fail umount
boot a web "$devices"; fleet a b; await 60 listed web || fail "web is not listed"; end $CONTROLLER
cat >"$W/ask.py" <<'END'
import http.client, json, os, ssl, sys, time
work, address, route, body = sys.argv[1:]
context = ssl.create_default_context(cafile=f"{work}/certs/controller/ca.pem"); context.check_hostname = False
context.verify_flags &= ~ssl.VERIFY_X509_STRICT
context.load_cert_chain(f"{work}/certs/controller/cert.pem", f"{work}/certs/controller/key.pem")
agent = http.client.HTTPSConnection(address, 7401, context=context)
agent.request("GET", "/v2/report"); report = json.load(agent.getresponse())
if route == "attempt":
    vm = report["vms"][0]
    assert vm["spec"]["settings"]["engine"]
    sys.exit(print(json.dumps(dict(id="1" * 16, ticket="1" * 32, vm=vm["spec"], epoch=vm["epoch"] + 1, source="a", destination="b", parameters={}))))
mark = report["watermark"]
token = dict(term=mark["term"] + 1, boot_id=report["boot_id"], until_us=mark["clock_us"] + 60_000_000)
agent.request("POST", f"/v2/{route}", body, {"decant-fence": json.dumps(token), "decant-features": "paused,queued", "content-type": "application/json"})
reply = agent.getresponse(); text = reply.read().decode()
print(text)
if reply.status >= 300:
    open(f"{work}/refusal", "w").write(text); sys.exit(1)
# A source's set-up lasts only as long as its controller's connection.
sys.stdout.flush()
if route in ("disks", "offer") and not os.fork():
    os.closerange(0, 3); time.sleep(30)
END
ask() { python3 "$W/ask.py" "$W" "${ADDRESS[$1]}" "$2" "$3"; }
attempt=$(ask a attempt) || fail "no report"
announce() { local offer; offer=$(ask a offer "$attempt") || fail "no offer: $offer"; ask b incoming-domain "{\"attempt\":$attempt,\"offer\":$offer}" >/dev/null; }
case $1 in
engine) ! announce || bug "b expects the guest, with another disk" ;;
restart)
    images=$(ask a disks "$attempt") && ask b incoming-disks "{\"attempt\":$attempt,\"images\":$images}" || fail "no proof: $images"
    announce || fail "$(cat "$W/refusal")"
    end "${AGENT[a]}"; start_agent a; await 60 ask a attempt || fail "no agent"
    v a blockresize web vda 64M || fail blockresize
    ! ask a outgoing "{\"attempt\":$attempt,\"address\":\"${ADDRESS[b]}:7402\"}" >/dev/null || bug "the guest leaves for a QEMU that has the disk's old size" ;;
*) fail "which?" ;;
esac
grep -Eq 'upgrade decant|made no offer' "$W/refusal" || fail "it was refused for another reason: $(cat "$W/refusal")"
await 20 advances a web || bug "the guest does not run"
fine "it was refused"
