#!/bin/bash
# rules-go-to-etcd.sh before|after: a site goes over to etcd. It exports its store beforehand, or is told later and reads the old file.
# shellcheck source=checks/findings/fleet/lib/fleet.sh
. "$(dirname "$0")/lib/fleet.sh"
fleet a b c
boot db1 a; boot db2 b; boot licence a
{
    decant vm set db1 --anti-affinity-group db && decant vm set db2 --anti-affinity-group db && decant vm pin licence &&
        decant host add b "${IP[b]}:7401" --rack r1 && decant host label b disk=ssd && decant host cordon c
} >/dev/null || broken "the rules"
decant store export >"$W/old.json" || bug "the store cannot be exported"
stop c1; start_etcd --pre-vote; controller c1
cp "$W/old.json" "$W/fleet.json"
if [ "$1" = after ]; then
    add a
    within 30 "decant host list | grep 'lack pins.*decant store import'" || bug "nothing says that the rules are gone"
    decant store export --from "$W/store" >"$W/fleet.json" || bug "the old file cannot be exported"
fi
show decant store import "$W/c1.toml"; [ $? = 2 ] || bug "a wrong file is not refused"
must decant store import "$W/fleet.json"
must "[ \$(decant vm list | grep -c running) = 3 ]"
must decant host confirm
decant store export | diff "$W/old.json" - || bug "the new store differs"
show decant host drain a
[ "$? $(runs_on licence) $(runs_on db1)" = "3 a a" ] || bug "the rules do not bind"
# And back, to a new file.
decant store export >"$W/back.json" || bug "etcd cannot be exported"
stop c1; STORE="store = \"$W/new-store\""; controller c1
must decant store import "$W/back.json"
diff <(jq 'del(.hosts[].cordoned)' "$W/back.json") <(decant store export | jq 'del(.hosts[].cordoned)') || bug "the way back differs"
fine "the rules are carried, and bind"
