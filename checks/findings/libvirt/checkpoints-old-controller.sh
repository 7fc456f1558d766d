#!/bin/bash
# A controller of an earlier release drops checkpoints from the offer that it passes on. This asks for an offer as such a one does.
. "$(dirname "$0")/lib/hosts.sh"
host a; boot a web "$(disk /srv/vms/web.qcow2)"; fleet a; await 60 listed web || fail "web is not listed"; end $CONTROLLER
offer() { python3 - "$W/certs/controller" <<'END'
import http.client, json, ssl, sys
context = ssl.create_default_context(cafile=f"{sys.argv[1]}/ca.pem"); context.check_hostname = False
context.verify_flags &= ~ssl.VERIFY_X509_STRICT
context.load_cert_chain(f"{sys.argv[1]}/cert.pem", f"{sys.argv[1]}/key.pem")
agent = http.client.HTTPSConnection("10.9.0.2", 7401, context=context)
agent.request("GET", "/v2/report"); report = json.load(agent.getresponse())
vm, mark = report["vms"][0], report["watermark"]
token = dict(term=mark["term"] + 1, boot_id=report["boot_id"], until_us=mark["clock_us"] + 60_000_000)
attempt = dict(id="1" * 16, ticket="1" * 32, vm=vm["spec"], epoch=vm["epoch"] + 1, source="a", destination="b", parameters={})
agent.request("POST", "/v2/offer", json.dumps(attempt), {"decant-fence": json.dumps(token), "decant-features": "paused,queued", "content-type": "application/json"})
reply = agent.getresponse(); print(reply.status, reply.read(200).decode())
END
}
[[ $(offer) = 200* ]] || fail "no offer of a domain without checkpoints: $(offer 2>&1)"
v a checkpoint-create-as web monday >/dev/null || fail checkpoint
answer=$(offer); [[ $answer != 200* ]] || bug "it was offered, and would lose its checkpoints"
[[ $answer = *checkpoints* ]] || fail "$answer"
fine "it was refused"
