#!/bin/bash
# apt has installed a new kernel, which waits for a reboot. A rollout with a misspelt --kernel fails, and "nothing is needed".
# The operator then patches with `--reboot full`. With `control` there is no misspelt rollout. It takes about 8 minutes.
export LIMIT=2400
# shellcheck source=lib/containers.sh
. "$(dirname "$0")/lib/containers.sh"
machines ctl; emulated a; enroll a
on a "apt-get -qq update && DEBIAN_FRONTEND=noninteractive apt-get -qqy install --no-install-recommends linux-image-$NEW" >/dev/null 2>&1 || fail apt
[ "$1" = control ] || { LINES_SHOWN=4 show ctl "decant rollout start --kernel ${NEW/+/-} --reboot kexec"; grep -q 'apt knows no' "$LAB/out" || fail "the typo"; }
show a 'cat /etc/default/grub.d/zz-decant.cfg; grep -m2 "set default=" /boot/grub/grub.cfg'
LINES_SHOWN=4 show ctl 'decant rollout abort; decant rollout start --reboot full --canaries 0'; status=$?
running=$(on a 'uname -r') || fail "the host does not answer"
[ "$running" = "$NEW" ] && fine "the host has booted its new kernel"
bug "a rollout that installed nothing has left GRUB pinned to $running; the next rollout reboots the host into that, and exits with $status"
