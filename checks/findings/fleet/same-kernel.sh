#!/bin/bash
# same-kernel.sh [control]: `rollout start --reboot full` upgrades two hosts. GRUB boots the old kernel again on a. The command must not exit with 0.
# With `control` both boot the new one.
# shellcheck source=lib/stepping.sh
. "$(dirname "$0")/lib/stepping.sh"
stepping_fleet a b; boot web b
echo "$NEW" >"$W/b/default"; [ "$1" != control ] || echo "$NEW" >"$W/a/default"
PATIENCE=120 show decant rollout start --reboot full --min-ready 2s --no-doctor; status=$?
if [ $status = 0 ] && [ "$(cat "$W/a/kernel")" = "$OLD" ]; then bug "the rollout exits with 0, though a is back on its old kernel"; fi
[ $status != 124 ] || broken "the rollout does not end"
[ "$1" != control ] || [ $status = 0 ] || broken "the rollout"
fine "it exits with $status, and a runs $(cat "$W/a/kernel")"
