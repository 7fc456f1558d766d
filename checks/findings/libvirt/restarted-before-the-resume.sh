#!/bin/bash
# [control] [by-stream]: between Finish and the resume, someone says `virsh 'destroy web; start --paused web'` on b, and later resumes it.
# Nothing fails. The guest may boot on b or stay on a, but not both. `control` only destroys it.
# shellcheck disable=SC1091,SC2154,SC2016
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
install -D packaging/libvirt-hook "$W/b/etc/libvirt/hooks/qemu.d/decant"; kill -HUP "${LIBVIRTD[b]}"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
fleet a b
name=web
boot a "$name" "$(disk "/var/lib/libvirt/images/$name.qcow2")"; await 60 listed "$name" || fail "it is not listed"
commands="destroy $name"; [ "$1" = control ] || commands+="; start --paused $name"
# The relay only times the command: it keeps the agent's first call after Finish (306) until virsh is done.
printf '%s\n' "306: true" "212: nsenter -t ${INIT[b]} -m virsh -q '$commands'" >"$W/steps"
migrate "$name" b | grep -v 'see `'
[ ! -s "$W/steps" ] || fail "no Finish"
sleep 3; [ "$1" = control ] || v b resume "$name"
echo "a: $(state a "$name"); b: $(state b "$name")"
if advances a "$name" && advances b "$name"; then
    decant vm list | grep "$name"
    bug "the move has stayed, and the guest runs on a and on b"
fi
fine "one copy ran"
