#!/bin/bash
# A host is patched by kexec, and within the hour is taken back to 0.3.0 by the steps in the changelog of 0.4.0. Then it is rebooted.
# With `control` it keeps this release. It needs `make released`, and takes about 8 minutes.
OLD_TREE=target/old
[ $$ = 1 ] || ls $OLD_TREE/target/decant_0.3.0*.deb >/dev/null 2>&1 ||
    { mkdir -p $OLD_TREE/target && git archive 4f8810de | tar -xC $OLD_TREE && $OLD_TREE/packaging/build "$PWD/target/released/0.3.0/decant" >/dev/null; } ||
    { echo "SET-UP FAILED: no package of 0.3.0"; exit 2; }
export LIMIT=2400
# shellcheck source=lib/containers.sh
. "$(dirname "$0")/lib/containers.sh"
machines ctl; emulated a; enroll a; cp $OLD_TREE/target/decant_0.3.0*.deb "$LAB/vms/old.deb"
LINES_SHOWN=3 show ctl "decant rollout start --kernel $NEW --reboot kexec --canaries 0" || fail "the rollout"
[ "$1" = control ] || on a "sed -i '/^\[steps\]/,/^\$/d' /etc/decant/agent.toml && apt-get install -qqy --allow-downgrades /srv/vms/old.deb" >/dev/null 2>&1 || fail "the way back"
restart_machine a
show a 'uname -r; ls /etc/default/grub.d; journalctl -b -1 -u decant-keep-kernel -o cat | tail -n 4'
[ "$(on a 'uname -r')" = "$NEW" ] && fine "the host has kept its new kernel"
bug "after the way back to 0.3.0, a clean reboot undoes the kernel patch; GRUB stays pinned to $OLD"
