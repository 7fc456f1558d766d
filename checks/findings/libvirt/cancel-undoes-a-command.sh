#!/bin/bash
# cancel-undoes-a-command.sh backup|autostart [by-stream]: that command waits for a move's job on the source. The move is cancelled, and the
# command succeeds. What it did must hold.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=64 boot a web "$(disk /srv/vms/web.qcow2)"; v a autostart web >/dev/null; fleet a b
chmod 777 "$W/shared"; echo "<domainbackup mode='pull'><server transport='unix' socket='/srv/vms/backup.sock'/></domainbackup>" >"$W/backup.xml"
await 60 listed web; decant vm migrate web --to b --no-wait --postcopy never --bandwidth 8mbit || fail "no move"
await 60 phase active || fail "no precopy"
if [ "$1" = backup ]; then v a backup-begin web "$W/backup.xml"; else v a autostart web --disable; fi & call=$!
sleep 1; decant migration cancel web || fail "no cancel"
wait $call || fail "the command was refused"
await 60 listed web 'a .*running' || fail "it did not stay"; sleep 2
if [ "$1" = backup ]; then
    v a domjobinfo web | grep -q 'Operation: *Backup' || bug "the backup was started, and the cancel of the move then ended it"
else
    v a dominfo web | grep -Eq '^Autostart: +disable' || bug "virsh turned autostart off, and it is on again"
fi
fine "what the command did holds"
