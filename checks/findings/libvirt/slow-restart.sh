#!/bin/bash
# slow-restart.sh [COUNT]: 100 small idle domains have been drained into b. A further guest is in postcopy to b when b's agent is killed,
# and at once started again. That guest must get its pages within 5 s, as it does beside 10 domains.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
export LIMIT=900
# shellcheck source=lib/load.sh
. "$(dirname "$0")/lib/load.sh"
count=${1:-100}; host a; host b
idle() { MIB=8 FILL=0 xml "$1" "$BARE" >"$W/$1.xml"; v a create "$W/$1.xml" >/dev/null; }
for i in $(seq "$count"); do idle "idle$i" & ((i % 8)) || wait; done; wait
ADD_S=100 fleet a b; await 120 eval 'sleep 0.3; [ "$(decant vm list | grep -c running)" = $count ]' || fail "not all are listed"
{ decant host drain a --timeout 400s && decant host uncordon a; } >"$W/drain.log" 2>&1 || fail "the drain"
MIB=128 load a web "96 1 0 0 0 0"; await 60 listed web || fail "web is not listed"
throttle a 20mbit; decant vm migrate web --to b --no-wait >/dev/null || fail "the move"; to_postcopy web
watch_stalls; sleep 1; began=$SECONDS; end "${AGENT[b]}"; throttle a 10gbit; start_agent b
await 600 eval 'sleep 0.2; [ "$(grep -c "agent is up" "$W/b-agent.log")" = 2 ]' || fail "the agent does not come back"
echo "beside $count idle domains the agent took $((SECONDS - began)) s to start"
{ await 120 eval '! phase "postcopy.*"' && intact b web; } || fail "web has not survived"
stood=$(awk '$2 == "web" { print int($1) }' "$W/stalls")
((stood <= 5)) || bug "the guest in postcopy stood still for $stood s"
fine "the guest in postcopy stood still for $stood s"
