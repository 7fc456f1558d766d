#!/bin/bash
# dry-run-asks.sh storage|qemu: b would refuse a domain and c would not. Each dry run must know that, and change nothing.
#   storage     b has not mounted the shared storage, and has someone else's data where a local disk would be copied
#   qemu        b's QEMU is untested
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; host c
sed -i 's/^capacity_mib.*/capacity_mib = 16384/' "$W/b/agent.toml" # So that it is the first choice.
boot a web "$(disk /srv/vms/web.qcow2)"
case $1 in
storage) boot a db "$(disk /var/lib/libvirt/images/db.qcow2)"; on b umount -n /srv/vms || fail umount
    on b sh -c 'cd /var/lib/libvirt/images && qemu-img create -q -f qcow2 db.qcow2 16M && qemu-io -c "write 0 4k" db.qcow2' >/dev/null || fail "b's data"
    why='web.qcow2' ;;
qemu) sed 's/QEMU emulator version 10\./QEMU emulator version 19./' "$ROOT/usr/bin/qemu-system-x86_64" >"$W/qemu"; chmod 755 "$W/qemu"
    on b mount -n --bind "$W/qemu" /usr/bin/qemu-system-x86_64 || fail mount
    why="QEMU 19's disks are untested" ;;
*) fail "which?" ;;
esac
fleet a b c
is_judged() { decant vm list --json | jq -e --argjson n "$(v a list | wc -l)" 'map(select(.state == "running" and .spec.settings.engine)) | length == $n'; }
await 60 is_judged || fail "the domains are not listed"
files() { find "$W"/shared "$W"/[abc]/var/lib/libvirt/{images,decant} -type f -printf '%p %s %T@\n' 2>/dev/null | sort; }
files >"$W/before"
says() { local words=$1; shift; decant "$@" >"$W/said" 2>&1; grep -Eq "$words" "$W/said" || { cat "$W/said"; bug "\`$*\` does not say: $words"; }; }
if [ "$1" = storage ]; then
    says '^web .* a +c +decant' host drain a --dry-run
    says 'holds other data' vm migrate db --to b --dry-run
    says '^db .* a +c +decant' vm migrate db --to c --dry-run
    decant vm migrate web --to b --dry-run 2>/dev/null && bug "the dry run of a move that is refused exits with 0"
else
    says "^web .* a +b +libvirt.*$why" vm migrate web --to b --dry-run
    says '^web .* a +c +decant' vm migrate web --to c --dry-run
fi
decant host cordon c >/dev/null
says "web.* cannot go to b.*$why" doctor
says "web.* cannot go to b.*$why" rollout start a --dry-run
[ "$1" = storage ] && plan="^web cannot leave.*$why" || plan="^web .* a +b +libvirt.*$why"
says "$plan" host drain a --dry-run
! grep -q 'not known' "$W/said" || bug "the dry run has doubts, though both hosts answered"
is_unchanged() { files | diff "$W/before" -; }
await 20 is_unchanged || { is_unchanged; bug "a dry run has changed files"; }
claims() { grep -sh '^lock:.*OFDLCK.* WRITE ' /proc/[0-9]*/fdinfo/* | grep -E ' [0-9]{16}$'; }
[ -z "$(claims)" ] || bug "a dry run has left a claim on a disk: $(claims)"
[ -z "$(v b list --all; v c list --all)" ] && advances a web || bug "a dry run has touched a domain"
fine "every dry run knew, and changed nothing"
