#!/bin/bash
# stream-speed.sh [MOVER...]: one busy KVM guest, moved in turn by each mover, $RUNS times. `make bench-stream` runs it.
#   engine, stream    decant, by its engine or by QEMU's stream
#   virsh-tls-N       virsh migrate --auto-converge, on N connections
#   virsh-plain-N     The same without TLS
# It exits with 1 if the stream is slower than a virsh with TLS, or a guest finds a wrong page.
export LIMIT=${LIMIT:-1500}
# shellcheck source=/dev/null
. "$(dirname "$0")/../findings/libvirt/lib/hosts.sh"
RAM=${RAM:-4096} CPUS=${CPUS:-4} GB_S=${GB_S:-2} RATE=${RATE:-25gbit}
[ $# -gt 0 ] || set -- engine stream virsh-tls-4 virsh-plain-4
cp target/guests/metal.elf "$W/shared/" || fail "run make -C guests"

# mailbox HOST [MIB GB_PER_S]
mailbox() {
    local address
    address=$(v "$1" qemu-monitor-command --hmp "$vm" gpa2hva $((4 << 20)) | grep -o '0x[0-9a-f]*' | tail -n 1)
    python3 "$(dirname "$0")/guest_mailbox.py" "$(qemu_pid "$1" "$vm")" "$address" "$CPUS" "${@:2}"
}
start_guest() {
    echo "<domain type='kvm'><name>$vm</name>$1<memory unit='MiB'>$RAM</memory><vcpu>$CPUS</vcpu>
      <features><acpi/><apic/><smm state='off'/></features>
      <os><type machine='pc-q35-10.0'>hvm</type><kernel>/srv/vms/metal.elf</kernel></os>
      <cpu mode='host-passthrough'><feature policy='disable' name='vmx'/><feature policy='disable' name='svm'/></cpu>
      <devices><controller type='usb' model='none'/><memballoon model='none'/></devices></domain>" >"$W/domain.xml"
    v a create "$W/domain.xml" >/dev/null && mailbox a "$RAM" "$GB_S" && await 30 listed "$vm"
}
move() {
    local options=(--live --p2p --auto-converge) connections=${mover##*-}
    [[ $mover = virsh-* ]] || { decant vm migrate "$vm" --to b; return; }
    [[ $mover != *-tls-* ]] || options+=(--tls)
    [ "$connections" = 1 ] || options+=(--parallel --parallel-connections "$connections")
    on a virsh -q migrate "${options[@]}" "$vm" qemu+tcp://b/system
}

host a; host b; fleet a b; v b domcapabilities >/dev/null
on a tc qdisc replace dev eth0 root tbf rate "$RATE" burst 4m latency 5ms
for run in $(seq "${RUNS:-3}"); do for mover; do
    vm=$mover-$run mark=
    [ "$mover" != stream ] || mark=$BY_LIBVIRT
    start_guest "$mark" || fail "$vm does not start"
    sleep 1; early=$(mailbox a); sleep 2; before=$(mailbox a); began=$EPOCHREALTIME
    move >"$W/outcome" 2>&1 || bug "$vm failed: $(tail -n 2 "$W/outcome")"
    ended=$EPOCHREALTIME; sleep 1; after=$(mailbox b)
    echo "$early $before $after $began $ended $(cut -d' ' -f1 /proc/loadavg)" | awk -v mover="$mover" '{
        pace = ($5 - $2) / ($4 - $1)
        printf "%-14s %6.1f s, work lost %5.1f s, pace %.2f GB/s, wrong pages %d, load %s\n",
            mover, $11 - $10, $7 - $4 - ($8 - $5) / pace, pace * 4096 / 1e9, $9, $12 }' | tee -a "$W/times"
    [ "${after##* }" = 0 ] || bug "$vm has found a wrong page"
    [ "$mover" != stream ] || decant migration show "$vm" | sed -En 's/^(sent|transfer rate|throttle|streams|downtime) /    &/p'
    v b destroy "$vm" >/dev/null
done; done
awk '{ mean[$1] += ($2 - mean[$1]) / ++runs[$1] }
    END { ours = mean["stream"]; for (it in mean) if (it ~ /tls/ && ours > mean[it]) exit 1 }' "$W/times" ||
    bug "the stream is slower than virsh"
fine "the stream keeps up with virsh"
