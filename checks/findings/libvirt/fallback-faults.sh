#!/bin/bash
# fallback-faults.sh CASE [qemu9]: libvirt's own migration of a domain with autostart, a checkpoint and a disk that no lock guards,
# with one fault. With no operator, it must end up running on one host, which alone has its definition, autostart and checkpoint.
# qemu9 tells a's agent that its QEMU is too old for the bar.
#   none            no fault
#   lost-reply      the reply to Finish is lost
#   lost-finish     b's libvirtd dies just before Finish
#   slow-finish     the reply to Finish is late, and a's agent is restarted meanwhile
#   agents-die      both agents die in precopy
#   source-frozen   a's agent stands still from precopy on, and QEMU sends the last page all the same
#   source-dies     a's agent and libvirtd die once b has the word to resume, and root tries `virsh resume` on a
#   after-confirm   a's libvirtd dies when it has ended its QEMU, and before the domain is undefined
#   edit            the definition is changed in precopy
#   deleted         the guest runs on b and is deleted there before b's agent hears of the resume; then it must run nowhere
#   deleted-unseen  the same, but b's agent dies as it asks for the resume
#   deleted-frozen  the same, but b's agent only stands still
#   deleted-deaf    the same again, and b's libvirtd is restarted
#   deleted-crashed as deleted-deaf, but that QEMU is killed
#   deleted-shown   as deleted-unseen, but that QEMU is killed, and libvirt still shows it when the agent is back
#   operator        b's libvirtd dies just before the resume, b never comes back, and an operator resumes the held copy
CASE=$1
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/a/etc/libvirt/hooks"
printf '#!/bin/sh\n[ "$2" != stopped ] || ! rm %s 2>/dev/null || kill -9 $PPID\n' "$W/armed" >"$W/a/etc/libvirt/hooks/qemu"; chmod 755 "$W/a/etc/libvirt/hooks/qemu"
[ "$2" != qemu9 ] || TABLE="socket = '$W/old.sock'"
host a; TABLE="socket = '$W/b.sock'" host b
[ "$2" != qemu9 ] || python3 "$LIB/relay.py" "$W/old.sock" "$W/a/run/libvirt/libvirt-sock" version 9 &
# 306 is Finish, and 28 resumes.
case $CASE in
lost-reply) fault=(drop 306 "$W/struck") ;;
slow-finish) fault=(delay 306 "$W/struck") ;;
source-dies | deleted) fault=(hold 28 "$W/struck") ;;
agents-die | source-frozen | edit) FILL=100 slowly='--bandwidth 8mbit' ;&
*) touch "$W/steps"; fault=(steps "$W/steps") ;;
esac
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" "${fault[@]}" &
HOST=b disk /var/lib/libvirt/images/web.qcow2 >/dev/null; devices=$(disk /var/lib/libvirt/images/web.qcow2)
boot a web "$devices" "$BY_LIBVIRT"
v a autostart web >/dev/null && v a checkpoint-create-as web one >/dev/null || fail "autostart and the checkpoint"
fleet a b; await 60 listed web || fail "web is not listed"
[ "$CASE" != after-confirm ] || touch "$W/armed"
case $CASE in
deleted-unseen | deleted-shown) strike="kill -9 ${AGENT[b]}" ;;
deleted-*) strike="kill -STOP ${AGENT[b]}" ;;
operator) strike="kill -9 ${LIBVIRTD[b]} ${AGENT[b]}; sleep 0.2" ;;
esac
[ -z "$strike" ] || echo "28: $strike; touch $W/struck" >"$W/steps"
[ "$CASE" != lost-finish ] || echo "306: kill -9 ${LIBVIRTD[b]}; touch $W/struck; sleep 0.2" >"$W/steps"
decant vm migrate web --to b --no-wait --postcopy-timeout 30s $slowly || fail "the order"
struck() { await 120 test -e "$W/struck" || fail "the handover was not reached"; }
copying() { await 120 sh -c "decant --json migration list | grep -Eq '\"sent_bytes\": *[1-9]'" || fail "no precopy"; }
home=b
case $CASE in
lost-reply) struck ;;
lost-finish) struck; end "${LIBVIRTD[b]}" 2>/dev/null; start_libvirtd b; home=a ;;
slow-finish)
    struck; end "${AGENT[a]}"; start_agent a; await 60 sh -c "[ \$(grep -c 'the agent is up' $W/a-agent.log) = 2 ]" || fail "no agent"
    sleep 3; rm "$W/struck" ;;
agents-die)
    copying; end "${AGENT[a]}"; end "${AGENT[b]}"; v a migrate-setspeed web 10000; home=a
    await 60 eval '[ -z "$(state b web)" ]' && await 60 advances a web || bug "the guest waits for an agent: $(state a web)"
    start_agent a; start_agent b ;;
source-frozen)
    copying; kill -STOP "${AGENT[a]}"; v a migrate-setspeed web 10000; home=a
    has_ended() { ! v a qemu-monitor-command web query-migrate | grep -Eq '"status":"(setup|active)"'; }
    await 120 has_ended && await 60 advances a web || bug "the guest waits for its agent: $(state a web)"
    kill -CONT "${AGENT[a]}" ;;
source-dies)
    struck; end "${AGENT[a]}"; end "${LIBVIRTD[a]}"; start_libvirtd a; v a resume web
    await 60 runs b web && runs a web && bug "virsh has resumed the copy that left"
    start_agent a; end "${LIBVIRTD[b]}"; start_libvirtd b ;;
after-confirm) await 120 test ! -e "$W/armed" || fail "no Confirm"; end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a ;;
edit)
    xml web "$devices" "${BY_LIBVIRT}<title>edited</title>" >"$W/edited.xml"
    copying; v a define "$W/edited.xml" || fail "define"
    v a migrate-setspeed web 10000; home=a ;;
deleted-shown)
    struck; await 60 runs b web || fail "it does not run on b"
    python3 "$LIB/outlive.py" "$(cat "$W/b/run/libvirt/qemu/web.pid")" "$W/killed" & holder=$!
    await 60 test -e "$W/killed" || fail "that QEMU was not killed"
    start_agent b; await 60 sh -c "[ \$(grep -c 'the agent is up' $W/b-agent.log) = 2 ]" || fail "no agent"
    sleep 2; runs b web || fail "libvirt has seen the end"
    kill $holder; await 60 sh -c "decant --json migration list | grep -Eq '\"(completed|lost|stayed|in-doubt)\"'" || fail "the move has no outcome"
    decant migration list; await 5 runs a web && bug "a runs a copy that is older than its disk"
    fine "a's stale copy does not run" ;;
deleted*)
    struck; await 60 runs b web || fail "it does not run on b"
    # b has not seen the guest run, so its start blocker bars an undefine. Root can remove that.
    rm -r "$W/b/var/lib/libvirt/qemu/save/web.save"
    case $CASE in deleted-deaf | deleted-crashed)
        # libvirtd answers before it has reconnected to its domains, and logs no crash of one that dies until then.
        end "${LIBVIRTD[b]}"; start_libvirtd b; await 60 v b qemu-monitor-command web --hmp 'info status' || fail "libvirtd does not reconnect"
    esac
    stop() {
        [ "$CASE" = deleted-crashed ] || { v b destroy web; return; }
        kill -9 "$(cat "$W/b/run/libvirt/qemu/web.pid")" && await 60 sh -c "grep -q reason=crashed $W/b/var/log/libvirt/qemu/web.log"
    }
    stop && { v b undefine --checkpoints-metadata web; [ -z "$(state b web)" ]; } || fail "it was not deleted on b"
    case $CASE in deleted) end "${LIBVIRTD[b]}"; start_libvirtd b ;; deleted-unseen) start_agent b ;; *) kill -CONT "${AGENT[b]}" ;; esac
    await 60 sh -c "decant --json migration list | grep -Eq '\"(completed|lost|stayed|in-doubt)\"'" || fail "the move has no outcome"
    decant migration list; await 5 runs a web && bug "a runs a copy that is older than its disk"
    await 60 eval '! v a list --name | grep -qx web' || bug "a keeps a copy of a guest that has run on b"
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
[ "$CASE" != edit ] || v a dumpxml --inactive web | grep -q edited || bug "the new definition is lost"
[ $home = a ] && ticks b web | grep -qv '^0$' && bug "it has stayed, and has run on b"
v $home suspend web >/dev/null && v $home resume web >/dev/null || bug "it can no longer be resumed"
fine "it runs on $home alone, with all that it had"
