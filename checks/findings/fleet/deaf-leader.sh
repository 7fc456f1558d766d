#!/bin/bash
# shellcheck disable=SC1091,SC2034,SC2154
# usage: [control]. Three controllers on etcd, in a rollout. The leader's /var, with its log and its audit spool, hangs (fsfreeze).
# The operator then pauses the rollout. In the control nothing hangs. DECANT_BIN=DIR tries another release.
. checks/findings/fleet/lib/fleet.sh; . checks/findings/fleet/lib/hook.sh
mkdir "$W/var"; truncate -s 32M "$W/var.img"
{ mkfs.ext4 -q "$W/var.img" && mount -o loop "$W/var.img" "$W/var"; } || broken "no loop device"
ln -s "$W/var/log" "$W/c1.log"
start_etcd --name default; DECANT_AUDIT_SPOOL=$W/var/audit controller c1
for h in a b c; do new_host $h; add $h; done; boot web a
controller c2; controller c3; export DECANT_CONTROLLER=${IP[c1]}:7400,${IP[c2]}:7400,${IP[c3]}:7400
show decant rollout start --max-unavailable 1 --no-wait || broken "rollout start"
must test -s "$W/hooks"; read -r _ first <"$W/hooks"
trap 'fsfreeze -u "$W/var" 2>/dev/null' EXIT
[ "$1" = control ] || fsfreeze -f "$W/var" || broken fsfreeze
within 75 "sleep 1; decant rollout pause" && fine "the rollout was paused"
show decant rollout pause; show decant rollout abort; show decant host cordon a
touch "$W/go"; must test -e "$W/reboot.$first"; sleep 1; reboot_host "$first"
within 40 "[ \$(wc -l <$W/hooks) -gt 1 ]"
show decant rollout status
bug "for 75 s no command was taken, with two healthy controllers standing by; hosts handed to the patch hook since: $(($(wc -l <"$W/hooks") - 1))"
