#!/bin/bash
# The engine moves a domain with a chain of two checkpoints. An incremental backup from the first must work on b.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
boot a web "$(disk /srv/vms/web.qcow2)"; v a autostart web >/dev/null
for name in monday tuesday; do v a checkpoint-create-as web $name >/dev/null || fail "checkpoint $name"; done
checkpoints() { for name in $(v "$1" checkpoint-list web --name --topological); do v "$1" checkpoint-dumpxml web "$name" --no-domain; done; }
before=$(checkpoints a)
fleet a b; await 60 listed web || fail "web is not listed"
timeout 120 decant vm migrate web --to b 2>&1 | tail -n 1; await 60 listed web 'b *running' || fail "it did not move"
[ "$(checkpoints b)" = "$before" ] || bug "b has these checkpoints: $(v b checkpoint-list web --name | xargs)"
echo "<domainbackup mode='pull'><incremental>monday</incremental><server transport='unix' socket='/var/lib/libvirt/qemu/backup.sock'/></domainbackup>" >"$W/backup.xml"
v b backup-begin web "$W/backup.xml" || bug "no incremental backup can be made"
fine "its checkpoints arrived"
