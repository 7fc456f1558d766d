#!/bin/bash
# A drain shuts a domain down, and its operator starts it on a host whose agent is down. The uncordon must not start it too.
# Another domain that was shut down, and runs nowhere, must start again once every host is heard.
# With `blind`, that agent is back in time, but its libvirtd is down. With `renamed`, the domain has another name there.
# With `frozen`, that host is heard, but the order to start waits for the first host's libvirtd.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web; boot a db; fleet a b
for vm in web db; do await 30 decant vm pin $vm || fail "$vm is not listed"; done
decant host drain a --unmovable shut-down --no-wait
# These guests ignore the power button.
for vm in web db; do await 30 grep -q "$(v a domuuid $vm)/shutdown" "$W/a-agent.log" || fail "$vm is not asked to shut down"; done
uuid=$(v a domuuid web); v a destroy web; v a destroy db
decant host drain a --unmovable shut-down --timeout 60s || fail "no drain"
if [ "$1" = frozen ]; then
    decant host uncordon a; kill -STOP "${LIBVIRTD[a]}"
    await 60 grep -q "$uuid/start" "$W/a-agent.log" || fail "no start was ordered"
    boot b web; sleep 3
    kill -CONT "${LIBVIRTD[a]}"
    await 60 runs a db || bug "the domain that ran nowhere was not started again"
    ! runs a web || bug "an old order has started a second copy"
    fine "each runs once"
fi
end "${AGENT[b]}"
if [ "$1" = renamed ]; then UUID=$(v a domuuid web) boot b www; else boot b web; fi
[ "$1" != blind ] || { end "${LIBVIRTD[b]}"; start_agent b; }
decant host uncordon a
! await 12 runs a web || bug "decant has started a second copy, while the host of the first was silent"
if [ "$1" = blind ]; then start_libvirtd b; else start_agent b; fi
await 60 runs a db || bug "the domain that ran nowhere was not started again"
! await 3 runs a web || bug "decant has started a second copy"
fine "each runs once"
