#!/bin/bash
# requests.sh packed|slots|suspended|many [never] [by-stream]: a guest reads from a slow qemu-storage-daemon as it is moved. Every read must
# return, with the right data. `never` forbids the library by which a pause waits for them.
#   packed      Its disk asks for packed rings, which that backend lacks.
#   slots       It has virtio-mem with dynamic slots, which is plugged in precopy if the engine carries it.
#   suspended   It is suspended with a read under way, and moved at once.
#   many        It has eight reads in flight.
# A check is `condition && condition || bug`.
# shellcheck disable=SC2015
# shellcheck source=checks/findings/backends/lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
[ "$2" != never ] || TABLE+=$'\n'"qemu_log = 'never'"
host a; host b; threads=1 rate=$((5 * 4096)) devices=$(served_disk "") more=$SHARED_RAM
case $1 in
    packed) devices=$(served_disk "packed='on'") ;;
    suspended) rate=1024 ;;
    many) threads=8 rate=$((40 * 4096)) ;;
    slots)
        MIB=512 more+="<maxMemory unit='GiB'>2</maxMemory><cpu><numa><cell cpus='0' memory='256' unit='MiB'/></numa></cpu>"
        devices+="<memory model='virtio-mem'><target dynamicMemslots='yes'><size unit='MiB'>256</size><node>0</node>
            <block unit='MiB'>2</block><requested unit='MiB'>0</requested></target></memory>" ;;
esac
serve_slowly a "$rate"; serve_slowly b $((50 * 4096))
boot_reader $threads "$devices" "$more"; fleet a b; await 60 listed web || fail "web is not listed"
if [ "$1" = suspended ]; then
    before=$(ticks a web); await 60 eval "((\$(ticks a web) > $before))" && v a suspend web || fail "no suspend"
    # An order fails if its agent has seen a pause since.
    await 60 listed web paused || fail "the pause is not listed"
fi
[ "$1" != slots ] || hold web BeforePause
decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
if [ "$1" = slots ]; then
    await 120 eval "grep -q 'own dirty log tracks' '$W/a-agent.log' || ! kill -0 $move" || fail "the move does not begin"
    if grep -q 'own dirty log tracks' "$W/a-agent.log"; then
        held web BeforePause; memory=/machine/peripheral/virtiomem0
        v a qemu-monitor-command web --hmp qom-set $memory requested-size 256M
        await 60 eval "v a qemu-monitor-command web --hmp qom-get $memory size | grep -qw $((256 << 20))" || fail "the guest does not plug"
        for _ in 1 2 3; do await 60 advances a web; done
    fi
    release web BeforePause
fi
wait $move || { reads_right a; bug "it has not moved: $(cat "$W/outcome")"; }
[ "$1" != suspended ] || await 30 v b resume web || fail "no resume"
reads_right b
fine "its reads go on, and are right"
