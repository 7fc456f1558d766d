#!/bin/bash
# The file system of an agent's term file hangs. The controller saves something, and the agent is restarted.
# shellcheck source=/dev/null
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
disk=$W/disk; truncate -s 32M "$W/image"; mkdir "$disk"
{ mkfs.ext4 -q "$W/image" && mount -o loop "$W/image" "$disk"; } || fail "no disk"
host a; fleet; DECANT_TERM_FILE=$disk/term start_agent a
{ await 30 decant host add a 10.9.0.2:7401 && await 30 test -s "$disk/term"; } || fail "no term"
trap 'fsfreeze -u "$disk"' EXIT; fsfreeze -f "$disk" || fail freeze
timeout 5 decant host cordon a; sleep 3; kill -9 "${AGENT[a]}"
is_up_again() { [ "$(grep -c ' is up' "$W/a-agent.log")" -ge 2 ]; }
DECANT_TERM_FILE=$disk/term start_agent a
await 20 is_up_again || bug "no agent starts: $(tail -n 1 "$W/a-agent.log")"
fine "a new agent is up"
