#!/bin/bash
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
# b loses power in the postcopy of a guest with UEFI variables, a TPM and a shared disk, and the controller discards its held copy.
# a must not start it until an operator says so, and must then start it with its own keys.
export SUITE=trixie+devices
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
# shellcheck source=checks/findings/owner/lib/keys.sh
. "$(dirname "$0")/lib/keys.sh"
host a; host b; boot_with_keys /srv/vms/web.qcow2; v a autostart web
hold_postcopy web; fleet a b; await 60 listed web || fail "web is not listed"
await 30 decant vm migrate web --to b --no-wait || fail "no move"
to_held_postcopy web; await 60 listed web postcopy || fail "the controller does not hear of the resume"
power_off b; power_on b; ip neighbour flush all; on a ip neighbour flush all; start_agent b
await 90 listed web failed || fail "it is not lost: $(decant vm list)"
await 30 eval "ls $W/a$VARIABLES.decant-old-* && test ! -e $W/a/var/lib/libvirt/qemu/save/web.save" || fail "nothing is set aside"
# The command must not mean the lost guest while another domain has its name.
UUID=$(cat /proc/sys/kernel/random/uuid) xml web >"$W/namesake.xml"; v a define "$W/namesake.xml" || fail "the namesake"
! on a timeout 10 decant vm resolve web --resume --local && [ ! -e "$W/a$VARIABLES" ] || bug "a namesake's command has taken it back"
v a undefine web
# libvirt deletes the directory of a transient domain's TPM as its start fails.
! v a create "$W/domain.xml" || bug "it has started on a without its keys"
v a define "$W/domain.xml" || fail "define"
! v a start web || bug "it has started on a without its keys"
# As a migration to a does, if it then fails.
cp "$W/shared/vars.fd" "$W/a$VARIABLES"
decant migration show web | grep 'what to do.*--resume --local' || bug "\`migration show\` does not say what to do"
on a decant vm resolve web --resume --local || bug "an operator cannot take it back"
v a start web && has_keys a || bug "it does not start with its own keys"
v a dominfo web | grep -q '^Autostart: *enable' || bug "it has lost its autostart"
fine "it has started only with its own keys"
