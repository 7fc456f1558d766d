#!/bin/bash
# `store import` talks to a controller of the last release, which adds a host with no cordon or label. It must not report success.
# shellcheck disable=SC1091,SC2119
. "$(dirname "$0")/lib/fleet.sh"
[ -x target/released/decant ] || broken "run make released"
PATH=$PWD/target/released:$PATH controller; new_host a; add a
decant store export | jq '.hosts[0].labels.pool = "db"' >"$W/fleet.json" || broken "the export"
show decant store import "$W/fleet.json" --merge && bug "the import exits with 0, and has dropped a's pool"
grep -q "without its labels or cordon" "$W/out" || broken "it fails for another cause"
fine "the import says what it could not do"
