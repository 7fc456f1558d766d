#!/bin/bash
# fallback-faults.sh CASE [qemu9]: libvirt's own migration of a domain with autostart, a checkpoint and a disk that no lock guards,
# with one fault. With no operator, it must end up running on one host, which alone has its definition, autostart and checkpoint.
# qemu9 tells a's agent that its QEMU is too old for the bar.
#   none            no fault
#   lost-reply      the reply to Finish is lost
#   lost-finish     b's libvirtd dies just before Finish
#   source-dies     a's libvirtd dies while it waits for the reply to Finish, and root tries `virsh resume` there with no agent
#   slow-finish     the reply to Finish is late, and a's agent is restarted meanwhile
#   after-confirm   a's libvirtd dies when it has ended its QEMU, and before it undefines the domain
#   unseen-confirm  the same, and a's agent stands still from precopy until then
#   agents-die      both agents die in precopy, and come back after libvirt has finished
#   edit            the definition is changed in precopy; or, if that is refused, once the move has been cancelled
#   deleted         the guest runs on b and is deleted there before the reply to Finish is lost; then it must run nowhere
#   deleted-unseen  the same, but b's agent is down from precopy on, and it is root who resumes the guest there
#   deleted-frozen  the same, but b's agent only stands still
#   deleted-deaf    the same again, and b's libvirtd is restarted before the resume
#   deleted-crashed as deleted-deaf, but that QEMU is killed
#   deleted-shown   as deleted-unseen, but that QEMU is killed, and libvirt still shows it when the agent is back
#   operator        as lost-finish, but b never comes back, and an operator resumes the held copy
# While b's agent is away in the `deleted-` cases, the controller stands still too, or it would cancel the move.
CASE=$1 FALLBACK_URI='qemu+tcp://{host}:16510/system'
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/a/etc/libvirt/hooks"
printf '#!/bin/sh\n[ "$2" != stopped ] || ! rm %s 2>/dev/null || kill -9 $PPID\n' "$W/armed" >"$W/a/etc/libvirt/hooks/qemu"; chmod 755 "$W/a/etc/libvirt/hooks/qemu"
[ "$2" != qemu9 ] || TABLE="socket = '$W/old.sock'"
host a; TABLE=; host b
[ "$2" != qemu9 ] || python3 "$LIB/relay.py" "$W/old.sock" "$W/a/run/libvirt/libvirt-sock" version 9 &
case $CASE in
lost-reply) fault=(drop 306 "$W/struck") ;;
slow-finish) fault=(delay 306 "$W/struck") ;;
deleted-*) FILL=100 slowly='--bandwidth 8mbit' ;&
source-dies | deleted) fault=(hold 306 "$W/struck") ;;
lost-finish | operator) touch "$W/ready"; fault=(run 306 "$W/ready" "kill -9 ${LIBVIRTD[b]}; touch $W/struck; sleep 0.2") ;;
agents-die | edit | unseen-confirm) FILL=100 slowly='--bandwidth 8mbit' ;&
*) fault=(pass) ;;
esac
nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16509 "${fault[@]}" & relay=$!
HOST=b disk /var/lib/libvirt/images/web.qcow2 >/dev/null; devices=$(disk /var/lib/libvirt/images/web.qcow2)
boot a web "$devices" "$BY_LIBVIRT"
v a autostart web >/dev/null && v a checkpoint-create-as web one >/dev/null || fail "autostart and the checkpoint"
fleet a b; await 60 listed web || fail "web is not listed"
[ "$CASE" != after-confirm ] || touch "$W/armed"
decant vm migrate web --to b --no-wait $slowly || fail "the order"
struck() { await 120 test -e "$W/struck" || fail "Finish was not reached"; }
copying() { await 120 sh -c "decant --json migration list | grep -Eq '\"sent_bytes\": *[1-9]'" || fail "no precopy"; }
home=b
case $CASE in
lost-reply) struck; [ "$2" != qemu9 ] || home=a ;;
lost-finish) struck; end "${LIBVIRTD[b]}" 2>/dev/null; start_libvirtd b; home=a ;;
source-dies)
    struck; end "${AGENT[a]}"; end "${LIBVIRTD[a]}"; start_libvirtd a; v a resume web
    [ "$2" = qemu9 ] && home=a || { await 60 runs b web && runs a web && bug "virsh has resumed the copy that left"; }
    start_agent a ;;
slow-finish)
    struck; end "${AGENT[a]}"; start_agent a; await 60 sh -c "[ \$(grep -c 'the agent is up' $W/a-agent.log) = 2 ]" || fail "no agent"
    sleep 3; rm "$W/struck" ;;
after-confirm) await 120 test ! -e "$W/armed" || fail "no Confirm"; end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a ;;
unseen-confirm)
    copying; kill -STOP "${AGENT[a]}"; touch "$W/armed"; v a migrate-setspeed web 10000
    await 120 test ! -e "$W/armed" || fail "no Confirm"; end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a; kill -CONT "${AGENT[a]}" ;;
agents-die)
    copying; end "${AGENT[a]}"; end "${AGENT[b]}"; v a migrate-setspeed web 10000
    await 120 test ! -e "$W/a/etc/libvirt/qemu/web.xml" || fail "libvirt did not finish"; start_agent a; start_agent b ;;
edit)
    xml web "$devices" "${BY_LIBVIRT}<title>edited</title>" >"$W/edited.xml"
    copying; v a define "$W/edited.xml" || { is_refused=yes; await 20 decant migration cancel web || fail cancel; }
    home=a ;;
deleted-shown)
    copying; kill -STOP $CONTROLLER; end "${AGENT[b]}"; v a migrate-setspeed web 10000; struck
    v b resume web; await 60 runs b web || fail "it does not run on b"
    python3 "$LIB/outlive.py" "$(cat "$W/b/run/libvirt/qemu/web.pid")" "$W/killed" & holder=$!
    await 60 test -e "$W/killed" || fail "that QEMU was not killed"
    start_agent b; await 60 sh -c "[ \$(grep -c 'the agent is up' $W/b-agent.log) = 2 ]" || fail "no agent"
    kill -CONT $CONTROLLER; sleep 2; runs b web || fail "libvirt has seen the end"
    kill $holder $relay; await 60 sh -c "decant --json migration list | grep -Eq '\"(completed|lost|stayed|in-doubt)\"'" || fail "the move has no outcome"
    decant migration list; await 5 runs a web && bug "a runs a copy that is older than its disk"
    fine "a's stale copy does not run" ;;
deleted*)
    away() { kill -STOP $CONTROLLER; if [ "$CASE" != deleted-unseen ]; then kill -STOP "${AGENT[b]}"; else end "${AGENT[b]}"; fi; }
    back() { if [ "$CASE" != deleted-unseen ]; then kill -CONT "${AGENT[b]}"; else start_agent b; fi; kill -CONT $CONTROLLER; }
    [ "$CASE" = deleted ] || { copying; away; v a migrate-setspeed web 10000; struck; }
    case $CASE in deleted-deaf | deleted-crashed) end "${LIBVIRTD[b]}"; start_libvirtd b ;; esac
    stop() {
        [ "$CASE" = deleted-crashed ] || { v b destroy web; return; }
        kill -9 "$(cat "$W/b/run/libvirt/qemu/web.pid")" && await 60 sh -c "grep -q reason=crashed $W/b/var/log/libvirt/qemu/web.log"
    }
    [ "$CASE" = deleted ] || v b resume web
    struck; await 60 runs b web && stop && v b undefine --checkpoints-metadata web || fail "it was not deleted on b"
    [ "$CASE" = deleted ] || back
    kill $relay; await 60 sh -c "decant --json migration list | grep -Eq '\"(completed|lost|stayed|in-doubt)\"'" || fail "the move has no outcome"
    decant migration list; await 5 runs a web && bug "a runs a copy that is older than its disk"
    [ "$CASE" = deleted ] || { await 30 decant vm resolve web --resume && await 20 runs a web; } || bug "it cannot be resolved"
    fine "a's stale copy does not run" ;;
operator)
    struck; power_off b; await 120 sh -c "decant --json migration list | grep -q in-doubt" || bug "it is not in doubt"
    runs a web && bug "a has resumed the guest without b's word"
    await 60 decant host remove b && await 60 decant vm resolve web --resume || bug "it cannot be resolved"
    home=a ;;
esac
has() { local h=$1; shift; v "$h" list --all --name "$@" | grep -qx web; }
other=a outcome=completed; [ $home = b ] || other=b outcome=stayed
is_at_rest() {
    runs $home web && has $home --persistent && has $home --autostart && v $home checkpoint-list --name web | grep -qx one && listed web "$home .*running" &&
        { [ "$CASE" = operator ] || { ! has $other && decant --json migration list | grep -q "\"$outcome\""; }; }
}
await 90 is_at_rest; rest=$?
decant migration list; decant vm list; echo "on a: $(state a web); on b: $([ "$CASE" = operator ] || state b web)"
[ $rest = 0 ] || { tail -n 12 "$W"/?-agent.log; bug "web is not on $home alone, with its definition, autostart and checkpoint"; }
await 20 advances $home web || bug "the guest does not run"
[ -z "$is_refused" ] || v a define "$W/edited.xml" >/dev/null || bug "it cannot be defined after the move"
[ "$CASE" != edit ] || v a dumpxml --inactive web | grep -q edited || bug "the new definition is lost"
[ $home = a ] && ticks b web | grep -qv '^0$' && bug "it has stayed, and has run on b"
v $home suspend web >/dev/null && v $home resume web >/dev/null || bug "it can no longer be resumed"
fine "it runs on $home alone, with all that it had"
