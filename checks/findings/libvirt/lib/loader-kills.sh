# shellcheck shell=bash
# Sourced after confined.sh, and before the agents start. They then track every domain by QEMU's own dirty log.

gcc -shared -fPIC -o "$W/bin/killer.so" "$LIB/loader-killer.c" || fail gcc
sed -i 's/^inject = true/&\nqemu_log = "always"/' "$W"/[ab]/agent.toml
start_agent() {
    daemon "$1" agent LD_PRELOAD="$W/bin/killer.so" KILL_AT="$W/kill-at" decant agent --config "$W/$1/agent.toml"
    # shellcheck disable=SC2034 # hosts.sh declares it.
    AGENT["$1"]=$!
}

logged_moves() { cat "$W"/[ab]-agent.log | grep -c "own dirty log tracks"; }
is_killed_or_ordered() { is_ordered "$@" || [ ! -e "$W/kill-at" ]; }

# outlives_its_loader NAME: its source's agent is killed at each step of loading the library, and it runs on.
# A QEMU loads that only once, so a domain that has it moves, and the next step is tried on its new QEMU.
outlives_its_loader() {
    local from=a to=b step moves=0 pid
    for ((step = 0; ; step++)); do
        pid=$(qemu_pid "$from" "$1"); echo "$step" >"$W/kill-at"
        await 200 is_listed "$1" || fail "$1 is not listed"
        await 200 is_killed_or_ordered "$1" --to "$to" || { denials; bug "$1 is refused: $(cat "$W/sent" "$W/said")"; }
        [ ! -e "$W/kill-at" ] || break
        end "${AGENT[$from]}" 2>/dev/null
        await 60 advances "$from" "$1" || bug "$1 does not outlive a kill at step $step"
        start_agent "$from"
        if grep -q '/log-.*\.so' "/proc/$pid/maps"; then
            move "$1" "$to" decant; moves=$((moves + 1))
            set -- "$1" "$from"; from=$to to=$2
        fi
    done
    rm "$W/kill-at"
    await 300 show '.phase | test("completed|failed")'
    show '.phase == "completed" and .engine == "decant"' >/dev/null || bug "it did not move: $(show .failure)"
    goes_on "$to" "$1"; move "$1" "$from" decant postcopy
    ((step > 16 && moves > 0)) || fail "only $step steps, of which $moves left the library"
    [ "$(logged_moves)" = $((moves + 2)) ] || { denials; bug "QEMU's log tracked $(logged_moves) of $((moves + 2)) moves"; }
    echo "$step steps, of which $moves left the library"
}
