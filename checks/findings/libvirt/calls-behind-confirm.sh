#!/bin/bash
# calls-behind-confirm.sh: the source's agent must ask nothing of a QEMU that Confirm is ending. Such a call waits for the
# domain with libvirt's list of domains locked, and no other move's Confirm can end meanwhile.
# shellcheck source=lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
export DECANT_LOG=info,decant_libvirt=trace,decant_domain=debug
host a; host b; boot a web; fleet a b
for to in b a b a; do migrate web $to | grep -q completed || fail "the move to $to"; done
# shellcheck disable=SC2317 # `await` calls it.
are_gone() { [ "$(cat "$W"/?-agent.log | grep -c "copy is gone")" -ge 4 ]; }
await 60 are_gone || fail "a source's copy stays"
grep -q 'call=Ask(LockDefinition)' "$W/a-agent.log" || fail "the log does not show when Confirm began"
call=$(sed -n '/call=Ask(LockDefinition)/,/copy is gone/p' "$W"/?-agent.log | grep -m 1 -o 'qmp{[^}]*}')
[ -z "$call" ] || bug "$call has waited behind Confirm"
fine "no call has waited behind Confirm"
