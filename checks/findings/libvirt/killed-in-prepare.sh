#!/bin/bash
# killed-in-prepare.sh engine|fallback [tpm|agent-dies]: b's libvirtd dies in Prepare, when it has saved the domain's status and not yet started QEMU, and b's agent
# with it. b must not keep the domain, the disk must stay its guest's, and the next move must work.
# With `tpm` it has a TPM, whose state must stay. With `agent-dies`, the next agent dies too, as libvirt destroys the domain.
[ "$1" = engine ] || export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
# libvirt calls the hook just before it forks, and then waits for a child that cannot open its pid file. The agent would open that file.
pid_file=$W/b/run/libvirt/qemu/web.pid; mkdir -p "$W/b/etc/libvirt/hooks"
cat >"$W/b/etc/libvirt/hooks/qemu" <<END
#!/bin/sh
if [ "\$2" = release ] && [ -e $W/second ]; then
    until [ -s $W/second ]; do sleep 0.05; done; kill -9 \$(cat $W/second); rm $W/second
fi
[ "\$2" = start ] && [ -e $W/agent ] || exit 0
kill -9 \$(cat $W/agent); rm $W/agent; sleep 0.5; mkfifo $pid_file
END
chmod +x "$W/b/etc/libvirt/hooks/qemu"; end "${LIBVIRTD[b]}"; start_libvirtd b
# libvirt saves the status that early only for a domain that it taints, as it does each that the engine brings.
[ "$1" = engine ] || taint="$BY_LIBVIRT<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'><env name='A' value='b'/></commandline>"
boot a web "$(disk /srv/vms/web.qcow2)" "$taint"; owner=$(stat -c %u "$W/shared/web.qcow2")
fleet a b; await 60 listed web || fail "web is not listed"
echo "${AGENT[b]}" >"$W/agent"; decant vm migrate web --to b --no-wait &
await 60 test -e "$W/b/run/libvirt/qemu/web.xml" || fail "Prepare was not reached"
end "${LIBVIRTD[b]}"; timeout 5 cat "$pid_file"; rm -f "$pid_file"; [ "$2" != tpm ] || add_tpm b web; start_libvirtd b
[ "$(state b web)" = "paused (starting up)" ] || fail "libvirt has kept nothing: $(state b web)"
if [ "$2" = agent-dies ]; then
    touch "$W/second"; start_agent b; echo "${AGENT[b]}" >"$W/second"
    await 60 test ! -e "$W/second" && [ "$(stat -c %u "$W/shared/web.qcow2")" = 0 ] || fail "the destroy has not given the disk to root"
fi
start_agent b
await 60 eval 'domains=$(v b list --all --name) && [ -z "$domains" ]' || bug "b keeps a domain that never starts"
[ "$2" != tpm ] || [ -e "$W/shared/tpm/state" ] || bug "the state of the guest's TPM is deleted"
await 90 eval '! decant vm list | grep -q "^web .* b "' && await 60 listed web 'a *running' || bug "the move does not end"
await 20 eval '[ "$(stat -c %u "$W/shared/web.qcow2")" = "$owner" ]' || bug "its disk was given to root"
await 60 eval 'decant host list | grep "^b " | grep -qv unreachable' || fail "b does not answer"
migrate web b; await 20 advances b web || bug "it cannot come to b any more"
fine "b has removed it"
