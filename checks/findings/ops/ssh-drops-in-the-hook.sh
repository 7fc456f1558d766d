#!/bin/bash
# usage: [drop|control]. The runbook's hook, as written. Its ssh connection is reset while apt works, which goes on and then reboots the host.
. "$(dirname "$0")/../newcomer/machines.sh"
domain a web
quietly ctl "apt-get install -qy ./decant_*.deb; $ENROLL a b"
sed -n '/^install -m 755 .*patch-host/,/^until decant doctor/p' docs/runbook.md >"$work/vms/steps"; quietly ctl 'bash -e /srv/vms/steps'
quietly a "rm -f /etc/apt/sources.list; echo 'APT::Update::Pre-Invoke {\"touch /run/patching; sleep 30\";};' >/etc/apt/apt.conf.d/slow"
boot_id() { on -n a cat /proc/sys/kernel/random/boot_id 2>/dev/null; }; before=$(boot_id)
quietly ctl 'decant rollout start --no-wait a'; within 120 on -n a test -e /run/patching || setup_failed "no hook"
[ "$1" = control ] || say ctl "ss -HK dport = :22 2>/dev/null"
sleep 3; say ctl 'decant rollout status'
say ctl 'decant host uncordon a' || fixed "a stays closed"
say ctl 'decant vm migrate web --to a 2>&1 | tail -1'; runs a web || setup_failed "web is not on a"
has_rebooted() { local now=$(boot_id); [ -n "$now" -a "$now" != "$before" ]; }
within 150 has_rebooted || fixed "a did not reboot"
sleep 5; say ctl 'decant vm list'; runs a web || bug "the hook's reboot came after a was opened, and killed web"
fixed "web runs"
