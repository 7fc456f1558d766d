#!/bin/bash
# usage: backup|snapshot|restore|removed. `--unmovable shut-down` cuts no backup short, and its domain runs again though the store is put back.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/night.sh"
boot a web "$(disk /srv/vms/web.qcow2)"; v a autostart web >/dev/null; on a chmod 777 /srv/vms
fleet a b; await 60 decant vm pin web || fail "no pin"
case $1 in
backup)
    echo "<domainbackup mode='pull'><server transport='unix' socket='/srv/vms/backup.sock'/>
        <disks><disk name='vda' type='file'><scratch file='/srv/vms/scratch'/></disk></disks></domainbackup>" >"$W/backup.xml"
    v a backup-begin web "$W/backup.xml" || fail "no backup" ;;
snapshot) v a snapshot-create-as web backup --disk-only || fail "no snapshot" ;;
restore)
    back_up_store
    decant host drain a --unmovable shut-down --timeout 120s || fail "no drain"
    reboot_host a; await 60 decant host add a "${ADDRESS[a]}:7401" || fail "a is not back"
    restore_store; await 60 host_list_has 'host confirm' || bug "nothing tells of the restore"
    decant host confirm; decant host uncordon a
    await 60 runs a web || bug "web was left off"
    await 60 has_autostart a web || bug "web has lost its autostart"
    fine "web runs again, with its autostart" ;;
removed)
    decant host drain a --unmovable shut-down --timeout 120s || fail "no drain"
    await 60 decant host remove a || fail "a is not removed"
    await 60 decant host add a "${ADDRESS[a]}:7401" || fail "a is not added"
    await 60 on a rmdir /var/lib/libvirt/decant-shut-down || bug "the host is not told to forget web"
    v a start web || fail "web does not start"
    await 60 has_autostart a web || bug "web has lost its autostart"
    fine "web was forgotten, and has its autostart back once it is started by hand" ;;
*) fail "say which" ;;
esac
decant host drain a --unmovable shut-down --timeout 60s && bug "web was shut down in its backup"
runs a web || bug "web was shut down, for a drain that failed"
fine "web runs on"
