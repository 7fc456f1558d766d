#!/bin/bash
# logged-soak.sh SECONDS SEED [POINT:FAULT...]: a KVM guest that rewrites and checks its pages is tracked by QEMU's dirty log, and
# each of its moves meets a fault or a tenant's command at a held point. LOG=never tracks it by page tables.
# It prints a line a move, and on a failure copies the logs to $KEEP.
# After each, it must run once, where the move's answer says, with no wrong page, no write lost, and its QEMU's log off.
# A check is `condition && condition || bug`, and `await` calls functions by name.
# shellcheck disable=SC2015,SC2317
export LIMIT=$(($1 + 400))
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
LAST=$((SECONDS + $1)); RANDOM=$2; shift 2; MIB=${MIB:-384}
TABLE="qemu_log = '${LOG:-always}'"; host a; host b; cp target/guests/metal.elf "$W/shared/metal"
v a define /dev/stdin >/dev/null <<END && v a start web >/dev/null || fail "no KVM guest"
<domain type='kvm'><name>web</name><memory unit='MiB'>$MIB</memory><vcpu>1</vcpu>
  <os><type arch='x86_64' machine='${MACHINE:-pc-q35-10.0}'>hvm</type><kernel>/srv/vms/metal</kernel></os>
  <features><acpi/><apic/><smm state='off'/>$FEATURES</features>
  <cpu mode='host-passthrough'><feature policy='disable' name='vmx'/><feature policy='disable' name='svm'/></cpu>
  <devices><video><model type='vga'/></video><controller type='usb' model='none'/><memballoon model='virtio'/></devices></domain>
END
mailbox() {
    python3 "$LIB/mailbox.py" "$(qemu_pid "$1" web)" "$(v "$1" qemu-monitor-command web --hmp gpa2hva 0x400000 | grep -o '0x[0-9a-f]*' | tail -n 1)" "${@:2}"
}
mailbox a start "$MIB" $((MIB - 64)) 300000 >/dev/null || fail "the guest does not start"
fleet a b
show() { decant migration show web --json | python3 -c "import json, sys; m = json.load(sys.stdin); print($1)"; }
is_over() { [[ $(show "m['phase']") =~ ^(completed|failed|cancelled)$ ]]; }
broken() { [ -z "$KEEP" ] || cp "$W"/*.log "$W"/?/var/log/libvirt/qemu/web.log "$KEEP" --backup=t; decant migration show web; bug "$case: $*"; }
is_log_off() { mailbox "$from" is-logged; [ $? = 3 ]; }
restart_agent() { end "${AGENT[$1]}"; start_agent "$1"; }
freeze() { kill -STOP "$1"; (sleep "$2"; kill -CONT "$1") 2>/dev/null & }
reset_links() { on "$from" ss -K dst "${ADDRESS[$to]}" >/dev/null; }
# QEMU's own migration, which has the same flag and bitmap as the library.
by_virsh() { on "$from" timeout 120 virsh -q migrate --live --auto-converge --persistent --undefinesource web "qemu+tcp://$to/system" "tcp://$to"; }
# strike FAULT comes while the move is held, and `after FAULT` once it has been let go.
strike() {
    case $1 in
        kill-source) restart_agent "$from" ;;
        kill-destination) restart_agent "$to" ;;
        kill-both) end "${AGENT[$from]}"; restart_agent "$to"; start_agent "$from" ;;
        kill-libvirtd) end "${LIBVIRTD[$from]}"; start_libvirtd "$from" ;;
        freeze-qemu) freeze "$(qemu_pid "$from" web)" 3 ;;
        freeze-source) freeze "${AGENT[$from]}" 2 ;;
        reset) reset_links ;;
        # Only the connections that have carried no pages get through, so the guest resumes before its clean lists have come.
        lose-lists)
            ports=$(on "$from" ss -HOtin dst "${ADDRESS[$to]}:7402" | sed -nE 's/^[^:]*:([0-9]+) .* bytes_sent:[0-9]{1,5} .*/\1/p' | paste -sd,)
            on "$from" nft "table ip lose { chain out { type filter hook output priority 0; tcp dport 7402 tcp sport != { $ports } drop; }; }" ;;
        cut | cut-and-kill) ip link set "to-$to" nomaster ;;
        suspend) on "$from" timeout 5 virsh -q suspend web ;;
        cancel*) timeout 10 decant migration cancel web ;;
        suspend-and-cancel) on "$from" timeout 5 virsh -q suspend web; timeout 10 decant migration cancel web ;;
        # Its log is still on, and wakes in the middle of another's migration.
        frozen-under-dump) kill -STOP "${AGENT[$from]}"; end "${LIBVIRTD[$from]}"; start_libvirtd "$from" ;;
        dirty-rate) v "$from" qemu-monitor-command web '{"execute": "calc-dirty-rate", "arguments": {"calc-time": 1, "mode": "dirty-bitmap"}}' ;;
    esac
}
after() {
    case $1 in
        cut) sleep 1; ip link set "to-$to" master lan ;;
        cut-and-kill) sleep 0.5; restart_agent "$to"; ip link set "to-$to" master lan ;;
        lose-lists)
            await 20 runs "$to" web; end "${AGENT[$to]}"; on "$from" nft delete table ip lose
            note=$(on "$to" find "$W/$to" -name '*.final' -exec cat {} + | python3 -c "import sys; print(int.from_bytes(sys.stdin.buffer.read(), 'big').bit_count())")
            note="$note pages were final, "; start_agent "$to" ;;
        late-kill) sleep "0.0$((RANDOM % 10))"; restart_agent "$to" ;;
        late-reset) sleep "0.0$((RANDOM % 10))"; reset_links ;;
        frozen-under-dump) (sleep 0.3; kill -CONT "${AGENT[$from]}") & v "$from" dump --live web "/srv/vms/dump"; wait $!; rm -f "$W/shared/dump" ;;
    esac
}
POINTS=(Precopy Precopy BeforePause BeforeCommit BeforeResume BeforeResume Postcopy)
FAULTS=(kill-source kill-destination kill-both kill-libvirtd freeze-qemu freeze-source reset cut cut-and-kill late-kill late-reset)
COMMANDS=(suspend cancel suspend-and-cancel cancel-then-virsh cancel-then-dump frozen-under-dump dirty-rate dirty-rate-before none)
from=a to=b writes=0 moves=0 is_doubted=0 excused=0 given=$#
while ((given ? $# : SECONDS < LAST)); do
    if ((given)); then case=$1; shift
    elif ((RANDOM % 3)); then case=${POINTS[RANDOM % ${#POINTS[@]}]}:${FAULTS[RANDOM % ${#FAULTS[@]}]}
    elif ((RANDOM % 8 == 0)); then case=BeforePause:lose-lists
    else case=${POINTS[RANDOM % 3]}:${COMMANDS[RANDOM % ${#COMMANDS[@]}]}; fi
    note='' point=${case%:*} fault=${case#*:}
    is_taken() { decant vm migrate web --to "$to" --no-wait >"$W/said" 2>&1; }
    hold web Precopy; hold web "$point"
    [ "$fault" != dirty-rate-before ] || v "$from" domdirtyrate-calc web --seconds 1 --mode dirty-bitmap
    await 60 listed web && await 60 is_taken || broken "the next move is refused: $(cat "$W/said")"
    held web Precopy
    # Writes pile up meanwhile, and a forced postcopy leaves the last scan much to find.
    sleep "0.$((RANDOM % 10))"
    case $point in
        Precopy) ;;
        *) [ "$point" != Postcopy ] && ((RANDOM % 3)) || decant migration postcopy web >/dev/null; release web Precopy; held web "$point" ;;
    esac
    strike "$fault" >"$W/struck" 2>&1; release web "$point"; after "$fault" >>"$W/struck" 2>&1
    await 150 is_over || broken "the move does not end"
    said=$(show "m['phase'], m['engine'], m['stats']['sent_bytes'], (m.get('failure') or {}).get('message', '')[:150]")
    [[ $said != completed* ]] || { was=$from; from=$to; to=$was; }
    await 60 eval "! v $to domid web | grep -q '[0-9]'" || broken "$to still has a QEMU after: $said"
    [[ $said != *"missed writes"* && $said != "completed libvirt"* ]] || broken "$said"
    [[ $fault = suspend* ]] || await 60 runs "$from" web || broken "it is $(state "$from" web) on $from after: $said"
    case $fault in
        suspend*) await 60 v "$from" resume web || broken "it cannot be resumed" ;;
        cancel-then-dump) await 60 v "$from" dump --live web /srv/vms/dump || broken "no dump"; rm "$W/shared/dump" ;;
        cancel-then-virsh) await 60 by_virsh || broken "$(by_virsh 2>&1)"; was=$from; from=$to; to=$was; await 60 listed web "$from .*running" ;;
    esac
    before=$writes; read -r writes wrong < <(mailbox "$from" sweep)
    echo "$case: $note$said; on $from after $writes writes, $wrong wrong"
    [ "$wrong" = 0 ] && ((writes > before)) || broken "$wrong pages are wrong, or the guest has gone back"
    await 20 is_log_off || broken "QEMU's dirty log stays on"
    # A QEMU whose log something else has switched off is tracked by page tables from then on.
    moves=$((moves + 1)) excused=$((excused + is_doubted))
    [[ $said != *"switched the log off"* ]] || is_doubted=1
    [[ $said != completed* && $fault != cancel-then-virsh ]] || is_doubted=0
done
logged=$(cat "$W"/?-agent.log | grep -c "own dirty log tracks")
[ "$LOG" = never ] || ((logged >= moves - excused)) || broken "the log tracked $logged of $moves moves"
fine "$moves moves"
