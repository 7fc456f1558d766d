#!/bin/bash
# usage: h15-both-directories.sh emptied|changed|state
# Under a running VM, the agent's two directories are emptied (rm -rf /run/decant), or its configuration names new ones. Then it restarts.
# `state` is the control: only state_dir is emptied.
. "$(dirname "$0")/lib.sh"
start_fleet
start() { decant vm start web --host $1 --memory 160MiB --vmm qemu --settings \
    "{\"accel\":\"tcg\",\"kernel\":\"$W/vms/kernel\",\"initrd\":\"$W/vms/initrd\",\"cmdline\":\"console=ttyS0 quiet rdinit=/check mib=1\"}"; }
linux web 160MiB "mib=1" ""; FIRST=$(qemus web)
stop a
case $1 in
emptied) rm -rf "$W"/a/{state,memory}/* ;;
state) rm -rf "$W"/a/state/* ;;
changed) mkdir -p "$W"/new/{state,memory}; mount_memory new; sed -i "s,$W/a/,$W/new/," "$W/a.toml" ;;
esac 2>&1 | sed 's/^/    /'
agent a
answers() { is_gone $PID_a || hosts_answer; }; sleep 1; within 30 answers; sleep 6
kill -0 "$FIRST" || setup_failed "the guest has gone"
is_gone $PID_a && fixed "the agent refuses to start: $(tail -1 "$W/a.log")"
vm_list; decant host drain a --timeout 20s 2>&1 | tail -1; drained=${PIPESTATUS[0]}
state_is web failed || [ $drained = 0 ] || fixed "the VM is not called dead, nor its host drained"
decant vm destroy web --if-failed && start b
bug "its QEMU runs on, but the VM was called failed; host drain exited with $drained; QEMUs of web now: $(qemus web | wc -l)"
