#!/bin/bash
# usage: fraction-in-settings.sh [DIGITS]
# Each of 60 VMs has one computed fraction in its settings, as a script would write it. Their host is drained. With 6 digits it is the control.
. "$(dirname "$0")/lib.sh"
TABLES="[vmm.idle]
kind = \"process\"
command = [\"/usr/bin/python3\", \"$HERE/src/idle-vmm.py\"]" start_fleet
n=0; for share in $(python3 -c "print(*(round(n / 61 / 10 ** (n % 3 * 4), ${1:-40}) for n in range(1, 61)))"); do
    decant vm start vm$((n += 1)) --host a --memory 2MiB --vmm idle --settings "{\"share\":$share}" >/dev/null || setup_failed "no boot"
done
decant host drain a --timeout 20s &>/dev/null && fixed "the host was drained"
decant migration list --json | grep -o "this host's VM.*describes" | sort -u | grep . || setup_failed "the drain failed for another reason: $(decant migration list | tail -3)"
decant vm list --json | python3 -c 'import json, sys; print([vm["spec"]["settings"] for vm in json.load(sys.stdin) if vm["host"] == "a"])'
bug "these VMs cannot move, and the drain does not end"
