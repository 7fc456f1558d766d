#!/bin/bash
# stock-faults.sh CASE: controls of docs/promises.md, for faults of a host. No agent runs. Each passes if stock libvirt does the harm by itself;
# should it ever stop, the case is decant's to fix.
#   dies-in-the-pause  every process that manages the source's domain, which is libvirtd alone, is killed in the pause; with `STOP`, frozen
#   other-emulator     a host that libvirt calls empty runs a guest that libvirt did not start
#   full-log           libvirtd's log, which has its audit records, cannot be written
#   stuck-log          that log is a pipe which nobody reads
#   any-bridge         a migration's XML names a bridge that no domain of the destination uses
#   no-limits          a domain's QEMU may grow its files, and take more memory than its RAM
#   unreadable-page    in postcopy, a page that has yet to be sent can no longer be read
#   device-state       the device state alone takes longer on the link than the downtime's limit
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
# shellcheck disable=SC2317,SC2329 # `await` calls it.
is_in() { [ "$(state a web)" = "$1" ]; }
host a
case $1 in
dies-in-the-pause)
    host b; boot a web
    # 306 is Finish. The relay dies with libvirtd, so that the call is never made.
    echo "306: kill -${2:-KILL} ${LIBVIRTD[a]}; touch $W/struck; kill -9 \$PPID" >"$W/steps"
    nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16509 steps "$W/steps" & disown
    await 60 bash -c ': </dev/tcp/10.9.0.3/16510' || fail "no relay"
    v a migrate --live --p2p web qemu+tcp://b:16510/system tcp://b 2>/dev/null &
    await 120 test -e "$W/struck" || fail "no Finish"
    sleep 5
    { ! advances a web && ! runs b web; } || bug "the guest runs without libvirtd"
    [ "$2" != STOP ] || fine "the guest stays paused while libvirtd is frozen"
    start_libvirtd a; await 60 is_in "paused (migrating)" || bug "once libvirtd is back, the guest is $(state a web)"
    fine "the guest stayed paused, even once libvirtd was back"
    ;;
other-emulator)
    daemon a qemu qemu-system-x86_64 -m 128 -nodefaults -display none -kernel /srv/vms/guest -append 16 -serial file:/var/log/libvirt/qemu/web.console
    await 120 advances a web || fail "the guest does not run"
    listed=$(v a list --all --name) || fail "virsh list"
    [ -z "$listed" ] || bug "libvirt lists the guest"
    fine "libvirt calls the host empty"
    ;;
full-log)
    log=$W/a/var/log/audit
    printf '%s\n' "audit_logging = 1" "log_level = 2" "log_outputs = '2:file:/var/log/audit'" >>"$W/a/etc/libvirt/libvirtd.conf"
    end "${LIBVIRTD[a]}"; start_libvirtd a; boot a web
    grep -q 'op=start' "$log" || fail "that log has no audit record"
    # A domain that runs across the restart may be ended by libvirtd as it reconnects.
    v a destroy web >/dev/null || fail "virsh destroy"
    end "${LIBVIRTD[a]}"; ln -sf /dev/full "$log"; start_libvirtd a
    { v a start web >/dev/null && runs a web; } || bug "libvirt refuses a start that it cannot record"
    { v a destroy web >/dev/null && is_in "shut off (destroyed)"; } || bug "libvirt refuses a command that it cannot record"
    fine "libvirt destroyed a domain with no record"
    ;;
stuck-log)
    log=$W/a/var/log/audit; boot a web
    printf '%s\n' "audit_logging = 1" "log_level = 2" "log_filters = '2:audit 4:*'" "log_outputs = '2:file:/var/log/audit'" >>"$W/a/etc/libvirt/libvirtd.conf"
    mkfifo "$log"; exec 8<>"$log"; end "${LIBVIRTD[a]}"; start_libvirtd a
    { await 60 v a qemu-monitor-command web query-status && await 60 advances a web; } || fail "it has not outlived the restart"
    dd if=/dev/zero of="$log" bs=1 oflag=nonblock 2>/dev/null
    on a timeout 10 virsh destroy web
    ! advances a web || bug "libvirt waits with a command that it cannot record"
    fine "libvirt destroyed a domain with no record"
    ;;
any-bridge)
    host b
    for h in a b; do on $h ip link add guests up type bridge; done; on b ip link add storage up type bridge
    boot a web "<interface type='bridge'><source bridge='guests'/><model type='virtio'/><rom enabled='no'/></interface>"
    v a dumpxml --migratable web | sed "s/bridge='guests'/bridge='storage'/" >"$W/other.xml"
    v a migrate --live --p2p --xml "$W/other.xml" web qemu+tcp://b/system tcp://b || bug "libvirt refuses the other bridge"
    on b ip link show master storage | grep -q vnet || bug "the domain is not on that bridge"
    fine "the domain joined the bridge that its source named"
    ;;
no-limits)
    boot a web "$(disk /srv/vms/web.qcow2)"; pid=$(qemu_pid a web)
    grep -q '^Max file size *unlimited' "/proc/$pid/limits" || bug "libvirt limits the size of QEMU's files"
    ! v a dumpxml web | grep -q memtune || bug "libvirt limits QEMU's memory"
    v a qemu-monitor-command web --hmp 'object_add memory-backend-ram,id=more,size=384M,prealloc=on'
    [ "$(awk '/^RssAnon/ { print $2 }' "/proc/$pid/status")" -gt $((384 << 10)) ] || bug "QEMU did not get that memory"
    fine "QEMU's files have no limit, and it took three times its RAM"
    ;;
unreadable-page)
    gcc -O2 -w checks/findings/pages/src/unreadable.c -o "$W/bin/unreadable" || fail gcc
    host b; boot a web; throttle a 20mbit
    pid=$(qemu_pid a web); ram=$(v a qemu-monitor-command web --hmp 'info ramblock' | awk '/pc.ram/ { print $(NF - 1) }')
    # The guest leaves this part of RAM alone. The page at its end is 20 s away.
    dd if=/dev/urandom of="/proc/$pid/mem" bs=1M seek=$((ram + (64 << 20))) count=48 oflag=seek_bytes conv=notrunc iflag=fullblock status=none || fail dd
    v a migrate --live --p2p --postcopy --timeout 1 --timeout-postcopy web qemu+tcp://b/system tcp://b >"$W/said" 2>&1 & call=$!
    { await 60 runs b web && is_in "paused (post-copy)"; } || fail "no postcopy: $(cat "$W/said")"
    unreadable "$pid" $((ram + (110 << 20))) || fail "cannot protect the page"
    throttle a 1gbit
    ! wait $call || bug "the migration has completed"
    await 60 is_in "shut off (crashed)" || bug "the source is $(state a web): $(cat "$W/said")"
    fine "the source's QEMU has died with the pages that the guest lacks"
    ;;
device-state)
    host b; MIB=32 FILL=1 boot a web
    nsenter -t "${INIT[a]}" -n tc qdisc replace dev eth0 root tbf rate 20mbit burst 16k latency 200ms
    { v a migrate-setmaxdowntime web 50 && v a migrate --live --p2p --auto-converge web qemu+tcp://b/system tcp://b; } || fail "the migration"
    downtime=$(v b domjobinfo web --completed | awk '/^Total downtime/ { print $3 }')
    [ "${downtime:?}" -gt 100 ] || bug "the pause took $downtime ms"
    fine "a pause that was limited to 50 ms took $downtime ms"
    ;;
*) fail "no such case" ;;
esac
