#!/bin/bash
# The file system of an agent's term file hangs. The controller saves something, and the agent is restarted.
# With `spool` the agent then starts with its audit spool there, which it has yet to make, and is restarted again.
# shellcheck source=/dev/null
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
disk=$W/disk; truncate -s 32M "$W/image"; mkdir "$disk"
{ mkfs.ext4 -q "$W/image" && mount -o loop "$W/image" "$disk"; } || fail "no disk"
host a; fleet; DECANT_TERM_FILE=$disk/term start_agent a
{ await 30 decant host add a 10.9.0.2:7401 && await 30 test -s "$disk/term"; } || fail "no term"
trap 'fsfreeze -u "$disk"' EXIT; fsfreeze -f "$disk" || fail freeze
await 60 decant host cordon a || fail "no cordon"
has_waiter() { grep -qs '^State:.D' /proc/[0-9]*/task/*/status; }
await 60 has_waiter || fail "nothing waits for the disk"
is_up() { [ "$(grep -c ' is up' "$W/a-agent.log")" -ge "$1" ]; }
restart() {
    kill -9 "${AGENT[a]}"; await 60 test ! -e "/proc/${AGENT[a]}" || bug "the agent outlives SIGKILL"
    DECANT_TERM_FILE=$disk/term start_agent a
    await 60 is_up "$1" || bug "no agent starts: $(tail -n 1 "$W/a-agent.log")"
}
[ "$1" != spool ] || export DECANT_AUDIT_SPOOL=$disk/audit
restart 2
[ "$1" != spool ] || restart 3
fine "a new agent is up"
