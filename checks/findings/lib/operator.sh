# shellcheck shell=bash
# Sourced by a rig that has set $W, with the folder of its `decant`. Puts `operator`, whose orders wait for restarted agents, first on the path.
mkdir -p "$W"/operator/{started,unheard}
ln -s "$(realpath "$(dirname "${BASH_SOURCE[0]}")/operator")" "$W/operator/decant"; ln -s "$1" "$W/operator/bin"
PATH=$W/operator:$PATH
# agent_started HOST PID. A host's first agent is awaited by `host add`.
agent_started() {
    [ ! -e "$W/operator/started/$1" ] || echo "$2" >"$W/operator/unheard/$1"
    : >"$W/operator/started/$1"
}
