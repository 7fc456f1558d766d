#!/bin/bash
# shellcheck disable=SC1091,SC2154
# usage: [control]. Agent a has no libvirt and no proxy, and may use 1 GiB, as in GU5. With b's certificate, 32 callers post bodies that are
# within the route's limits, for 20 s. Each is JSON with many small objects. In the control, each is one string of the same length.
. checks/findings/fleet/lib/fleet.sh
fleet a b; boot web a
prlimit --pid "${PID[a]}" --data=$((1 << 30)) || broken prlimit
python3 - "$1" >"$W/body" <<'END'
import sys
filler = '"' + "x" * 2000000 + '"' if sys.argv[1] == "control" else "[" + ",".join(['{"":' * 20 + "0" + "}" * 20] * 20000) + "]"
print('{"attempt":{"vm":{"settings":' + filler + "}}}")
END
held() { awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${PID[a]}/status" 2>/dev/null; }
before=$(held); most=$before; end=$((SECONDS + 20)); silent=0
for _ in $(seq "${CALLERS:-32}"); do
    while ((SECONDS < end)); do api hosts/b a POST /v2/incoming-granted -m 20 --data-binary "@$W/body" -o /dev/null -w '%{http_code}\n'; sleep 1; done >>"$W/codes" 2>/dev/null &
done
while ((SECONDS < end)); do
    now=$(held); most=${now:-$most}; sleep 0.5
    ! decant host list | grep -q '^a .*unreachable' || silent=$((silent + 1))
done
sort "$W/codes" | uniq -c; grep -a 'memory allocation' "$W/a.log"
echo "the agent had $before MiB, and at most $most MiB; $silent looks found a unreachable"
[ -n "$(held)" ] || bug "a's agent has aborted, on another host's requests that kept the route's limits"
((most <= 400 && silent == 0)) || bug "another host's certificate made a's agent hold $most MiB; it was unreachable in $silent looks"
fine "the agent stayed small, and answered"
