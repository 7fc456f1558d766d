# shellcheck shell=bash
# Sourced after hosts.sh, by the tests of a security module. Each defines `denials`, and `is_confined HOST NAME`.

# An emulated agent is slow to start, and an emulated command would time out in its first TLS handshake.
export ADD_S=200 DECANT_PLAINTEXT=1; unset DECANT_CERTS

# boot_confined NAME DISK [MORE]: a guest that writes to the disk with that XML, and reads it back. $EDIT is a script of sed's for its XML.
boot_confined() {
    MIB=64 FILL=D16 xml "$1" "${2%</disk>}<address type='pci' slot='16'/></disk>" "$3" | sed "$EDIT" >"$W/domain.xml"
    if ! { v a define "$W/domain.xml" && on a virsh -q start "$1" && await 200 advances a "$1" && is_confined a "$1"; }; then
        denials; fail "no confined domain"
    fi
}

# goes_on HOST NAME: it is confined there, and has checked all its RAM, at 1 MiB a tick, and its disk.
goes_on() {
    local enough=$(($(ticks "$@") + 18))
    is_confined "$@" || bug "$2 is not confined on $1"
    await 200 has_ticked "$@" "$enough" || { denials; bug "$2 does not run on $1"; }
    ! grep 'BAD\|DISK' "$W"/?/var/log/libvirt/qemu/"$2".console || { denials; bug "$2 saw a wrong page, or lost its disk"; }
}
has_ticked() { [ "$(ticks "$1" "$2")" -ge "$3" ]; }

# move NAME HOST CARRIER [postcopy]
move() {
    local rate=1gbit
    # That precopy crawls, so the guest resumes with most of its pages missing.
    [ -z "$4" ] || rate=1mbit
    await 200 is_listed "$1" || fail "$1 is not listed"
    await 200 is_ordered "$1" --to "$2" --bandwidth "$rate" || { denials; bug "$1 is refused: $(cat "$W/sent" "$W/said")"; }
    [ -z "$4" ] || { await 200 show '.phase | test("active|failed")' && await 60 decant migration postcopy "$1"; }
    await 300 show '.phase | test("completed|failed")'
    show ".phase == \"completed\" and .engine == \"$3\" and (\"$4\" == \"\" or .stats.remote_faults > 0)" >/dev/null ||
        { denials; bug "$3 did not move $1: $(show '{phase, failure, engine, faults: .stats.remote_faults}')"; }
    goes_on "$2" "$1"
    [ "$3" != decant ] || await 60 grep -q '^ShmemPmdMapped: *[1-9]' "/proc/$(qemu_pid "$2" "$1")/smaps_rollup" ||
        bug "$1 has no huge mappings on $2"
    echo "$SECONDS s: $*"
}
is_listed() { decant vm list --json | jq -e --arg name "$1" 'any(.spec.name == $name)'; }
is_ordered() { decant vm migrate "$@" --max-downtime 8s --no-wait --json >"$W/sent" 2>"$W/said"; }
show() { decant migration show "$(jq -r .id "$W/sent")" --json | jq -ce "$1"; }

# move_by_stream NAME: QEMU's stream, which copies a local disk.
move_by_stream() {
    boot_confined "$1" "$(disk /var/lib/libvirt/images/stream.qcow2)" "$BY_LIBVIRT"
    move "$1" b libvirt; move "$1" a libvirt
}

# move_local_disk NAME: the engine, with a local overlay that it mirrors.
move_local_disk() {
    local images=/var/lib/libvirt/images overlay
    overlay=$(disk $images/local.qcow2); truncate -s 16M "$W"/{a,b}$images/base
    on a qemu-img create -q -f qcow2 -F raw -b $images/base $images/local.qcow2
    boot_confined "$1" "$overlay"
    move "$1" b decant; move "$1" a decant
}

move_network_disk() {
    # Debian's SELinux policy lets QEMU connect to few ports.
    truncate -s 16M "$W/served"; qemu-nbd --fork --persistent --shared 0 -f raw -b 10.9.0.1 -p 49200 "$W/served" >"$W/nbd.log" 2>&1 || fail qemu-nbd
    boot_confined nbd "<disk type='network'><source protocol='nbd'><host name='10.9.0.1' port='49200'/></source><target dev='vda'/></disk>"
    move nbd b decant; move nbd a decant
}

# stays_for_its_library NAME: the loader only warns of a library that it may not map, so the agent must notice.
stays_for_its_library() {
    await 200 is_listed "$1" || fail "$1 is not listed"
    await 100 is_denied "$1" || bug "a denied library is no error: $(cat "$W/sent" "$W/said")"
    goes_on a "$1"
}
is_denied() { ! is_ordered "$1" --to b && grep -q 'has not loaded /usr/lib/decant' "$W/said"; }

# doctor_says HOST PATTERN...
doctor_says() {
    on "$1" env -u DECANT_CONTROLLER decant doctor --json --agent-config "$W/$1/agent.toml" 2>/dev/null |
        jq -r '.[] | "\(.severity) \(.check): \(.detail)"' >"$W/doctor"
    for it in "${@:2}"; do grep -q "$it" "$W/doctor" || bug "the doctor does not say '$it': $(cat "$W/doctor")"; done
}
