#!/bin/bash
# power-cut-leaves-arrived-definition.sh engine|fallback: the destination loses power just after Finish has defined the domain.
# The operator resumes the source's copy. a must keep its definition throughout, and b must be left with none.
ENGINE=$1
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
host a; TABLE="socket = \"$W/relay.sock\"" host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web "" "$([ $ENGINE = engine ] || echo "$BY_LIBVIRT")"
fleet a b; await 60 listed web || fail "web is not listed"
printf '%s\n' "306: true" "212: kill -9 ${AGENT[b]} ${LIBVIRTD[b]}" >"$W/steps"
decant vm migrate web --to b --no-wait --postcopy never --postcopy-timeout 5s || fail "the order"
await 120 test ! -s "$W/steps" || fail "b has not called Finish"
power_off b; power_on b
start_agent b; ip neigh flush all; on a ip neigh flush all
is_back() { decant --json host list >"$W/hosts" && ! grep -q '"unreachable_reason": "' "$W/hosts"; }
await 120 listed web 'a .*held' && await 60 is_back || fail "a's copy is not held: $(decant vm list)"
[ -e "$W/a/etc/libvirt/qemu/web.xml" ] || bug "a has removed a definition that may have been the only one"
decant vm resolve web --resume && await 60 runs a web || fail "it was not resumed"
is_gone() { local names; names=$(v b list --all --name) && [ -z "$names" ]; }
await 60 is_gone || bug "the VM runs on a, and b keeps a definition of it"
v a dominfo web | grep -q 'Persistent: *yes' || bug "no host has a definition"
fine "b has no definition"
