#!/bin/bash
# returned-unseen.sh paused|no-agent|failed: a keeps the definition of a guest that has moved to b. libvirt's own migration brings the guest back,
# suspended or while a's agent is down, and it is then stopped. It must start again. With `failed` that migration is aborted, and it must not.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
TABLE=$PROXY; host a; host b; boot a web; by_proxy web --persistent
# shellcheck disable=SC2317,SC2329 # `await` calls it.
is_marked() { compgen -G "$W/a/var/lib/libvirt/decant/away/*"; }
await 30 is_marked || fail "no mark"
await 30 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save" || fail "the start blocker stays"
if [ "$1" = paused ]; then v b suspend web; else end "${AGENT[a]}"; fi
if [ "$1" = failed ]; then
    await 60 eval 'v b domjobinfo web | grep -q "Job type: *None"' || fail "b's agent keeps its job"
    throttle b 1mbit; v b migrate --live web qemu+tcp://a/system &
    await 30 eval 'v b domjobinfo web | grep -q "Data processed"' || fail "the migration does not begin"
    v b domjobabort web; wait $!; await 30 eval '! qemu_pid a web' || fail "a keeps a QEMU"
    ! compgen -G "$W/a/var/lib/libvirt/decant/away/*.returned" || bug "a failed migration passes for the guest's return"
    ! v a start web || bug "a starts a second copy"
    fine "it stays barred"
fi
await 30 v b migrate --live --persistent --undefinesource web qemu+tcp://a/system || fail "it cannot come back"
[ "$1" != paused ] || await 30 eval '! is_marked'
v a destroy web; [ "$1" = paused ] || start_agent a
await 15 v a start web || bug "it is a's again, and cannot be started"
fine "it starts"
