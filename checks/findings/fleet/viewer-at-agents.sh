#!/bin/bash
# A viewer's certificate gets the controller's page, and nothing from an agent or a controller of this release or the last.
# shellcheck source=checks/findings/fleet/lib/fleet.sh
. "$(dirname "$0")/lib/fleet.sh"
[ -x target/released/0.3.0/decant ] || broken "run make released"
fleet a
PATH=$PWD/target/released/0.3.0:$PATH new_host b
PATH=$PWD/target/released/0.3.0:$PATH STORE="store = \"$W/old-store\"" controller c2
# A name that ends like another role's must not pass for that.
decant certs issue --dir "$W/certs" --viewer vic --viewer x.operator --viewer x.controller >/dev/null || broken "certs"
must api operator b GET /v2/report --fail
must api operator c2 GET /v2/hosts --fail
for viewer in viewers/{vic,x.operator,x.controller}; do
    within 30 api "$viewer" c1 GET / --fail || bug "$viewer does not get the page"
    for request in 'a GET /v2/report' 'a POST /v2/drained' 'c1 POST /v2/hosts/a/cordon'; do
        # shellcheck disable=SC2086 # Three words.
        api "$viewer" $request | grep -q forbidden || bug "$viewer is not refused $request"
    done
    for request in 'b GET /v2/report' 'b POST /v2/drained' 'c2 GET /v2/hosts' 'c2 POST /v2/confirm-hosts'; do
        # shellcheck disable=SC2086
        ! api "$viewer" $request 2>/dev/null || bug "the last release answers $viewer's $request"
    done
done
fine "a viewer only looks"
