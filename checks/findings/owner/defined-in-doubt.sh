#!/bin/bash
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
# defined-in-doubt.sh disk|keys|ran|empty: b loses power after Finish, and comes back with a local disk's copy and no definition. A tenant defines the guest there.
#   disk  It has not run there. It must not start while a's copy is held, nor once that has been resumed.
#   keys  The same, for a guest whose UEFI variables and TPM state b has written.
#   ran   That guest has run there, and a loses power too. It must start on b, with b's own files.
#   empty As `disk`, but b comes back with an empty disk, and so knows nothing. a's copy must outlive that.
export SUITE=trixie+devices
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
# shellcheck source=checks/findings/owner/lib/keys.sh
. "$(dirname "$0")/lib/keys.sh"
file=/var/lib/libvirt/images/web.qcow2
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
stop="touch $W/struck; sleep infinity"
case $1 in
disk | empty) boot a web "$(disk $file)"; printf "%s\n" "306: true" "212: $stop" >"$W/step" ;;
keys) boot_with_keys $file; echo "blockdev-del decant-flash: $stop" >"$W/step" ;;
ran) boot_with_keys $file; hold_postcopy web ;;
esac
hold web BeforeResume; fleet a b; await 60 listed web || fail "web is not listed"
await 30 decant vm migrate web --to b --no-wait || fail "no move"
if [ "$1" = ran ]; then
    release web BeforeResume; to_held_postcopy web
    printf newer | dd of="$W/b$VARIABLES" bs=1 seek=4096 conv=notrunc status=none
    power_off a
else
    held web BeforeResume
    cp "$W/step" "$W/steps"; release web BeforeResume
    await 60 test -e "$W/struck" && [ -e "$W/b$file" ] || fail "no Finish"
fi
power_off b
if [ "$1" = empty ]; then rm -rf "${W:?}"/b/{etc,var}; host b; else power_on b; fi
sed -i /^socket/d "$W/b/agent.toml"; start_agent b
[ "$1" != ran ] || { power_on a; start_agent a; }
ip neighbour flush all; on a ip neighbour flush all
await 60 test ! -e "$W/b/var/lib/libvirt/qemu/save/web.save" || fail "the start blocker stays"
v b define "$W/domain.xml" || fail "define"
if [ "$1" = ran ]; then
    await 60 eval "ls $W/a$VARIABLES.decant-old-*" || fail "a has set nothing aside"
    v b start web && has_keys b && grep -q newer "$W/b$VARIABLES" || bug "it does not start on b with what it has written there"
    fine "it starts on its newest files"
fi
! v b start web || bug "it starts on b, though a may resume it"
await 90 listed web held && await 30 decant vm resolve web --resume && await 30 advances a web || fail "a does not resume it: $(decant vm list)"
await 60 eval "! in_ledger b '.arrival.:\{' && ! compgen -G '$W/b/var/lib/libvirt/decant/away/*'" || bug "b stays in doubt"
v b define "$W/domain.xml" || fail "define"
! v b start web || bug "b starts a second copy, on a disk as of the pause"
v b undefine web --nvram; migrate web b; phase completed && await 30 advances b web || bug "it cannot move there"
fine "only its owner could start it"
