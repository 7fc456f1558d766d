#!/usr/bin/env -S python3 -B
"""A host with no grant asks for a domain's state 200 times while libvirtd hangs. That must not take a thread each from the agent's commands.
An operator's certificate gets nothing by the hosts' routes."""
from rig import *

def ask(host, who, path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(*(f"{W}/certs/{who}/{it}.pem" for it in ("cert", "key")))
    connection = http.client.HTTPSConnection(host.ip, 7401, context=context, timeout=60)
    connection.request("GET", path)
    return connection

def test():
    a, path = Host("a"), "/v2/domains/00000000-0000-0000-0000-000000000001/state"
    statuses = [ask(a, who, it).getresponse().status for who in ("hosts/c", "operators/ann") for it in (path, f"/v2/migrations/{1:016}/arrival")]
    if statuses != [200, 200, 403, 403]:
        return [f"a host and an operator get {statuses}"]
    a.signal("libvirtd", signal.SIGSTOP)
    threads = lambda: len(os.listdir(f"/proc/{a.daemons['agent'].pid}/task"))
    before, connections = threads(), [ask(a, "hosts/c", path) for _ in range(200)]
    has_grown = wait(lambda: threads() > before + 50, 2)
    say(before, "threads, and then", threads())
    return ["each request holds a thread"] * bool(has_grown)

main(test)
