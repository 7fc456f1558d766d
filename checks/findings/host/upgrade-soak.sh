#!/bin/bash
# usage: [ROLLBACK=1] [VMS="small linux"] upgrade-soak.sh OLD_BINARY ROUNDS SEED
# In each round an old fleet boots its VMs and moves them about. Then one daemon after another is replaced by the new one, at a
# drawn step of a move. With ROLLBACK the agents are then put back likewise; a controller cannot be. Every VM must live, check its pages, and still be movable.
# ROLLBACK also tests the way back; the gain was not measured. It is off because it lengthens each
# round. Turn it on after changing a record or a store. No journal entry is about it.
LIMIT=$(($2 * 240)); . "$(dirname "$0")/lib.sh"
OLD=$(realpath "$1"); RANDOM=$3; pick() { local all=("$@"); REPLY=${all[RANDOM % $#]}; }
mkdir "$W/mirror"; cc -O2 -w -pthread "$HERE/src/mirror.c" -o "$W/vcpu-mirror" || setup_failed "no guest"
cc -O2 -w -x c - -o "$W/kill-at" <<'END' || setup_failed "cannot build kill-at"
#include <glob.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
// kill-at PATTERN STEP PID: ends the process once a record is at that step, or after 15 s.
int main(int n, char **w) {
    for (time_t end = time(0) + 15; time(0) < end; usleep(100)) { glob_t g; if (glob(w[1], 0, 0, &g)) continue;
        for (int i = 0; i < g.gl_pathc; i++) { FILE *f = fopen(g.gl_pathv[i], "r"); if (!f) continue;
            if (getc(f) == strtol(w[2], 0, 0)) return kill(atoi(w[3]), SIGTERM); fclose(f); }
        globfree(&g); }
    kill(atoi(w[3]), SIGTERM); return 1;
}
END
tc qdisc add dev lo root tbf rate 2gbit burst 1mb latency 10ms
TABLES="[vmm.mirror]
kind = \"process\"
command = [\"$W/vcpu-mirror\", \"$W/mirror\"]"
CLI=$OLD; start_fleet "$OLD"; vms=${VMS:-small hot linux}
mover() { RANDOM=$2
    while [ ! -e "$W/rest" ]; do
        pick auto force force never; goals="--postcopy $REPLY"; [ $REPLY != never ] || goals+=" --max-downtime 300ms"; pick 1 4 16
        CLI=$(pick "$OLD" "$NEW"; echo "$REPLY") decant vm migrate "$1" $goals --streams $REPLY --timeout 90s >"$W/$1.out" 2>&1
        echo "$1 exit $? $(tail -1 "$W/$1.out" | sed -E 's/[0-9a-f]{16}/ID/g; s/[0-9.]+/N/g' | cut -c1-${CUT:-170})" >>"$W/moves"; sleep 0.3
    done; }
replace() { # a|b|c BINARY
    local pid=PID_$1; pick a b; local watched=$REPLY; pick 0x00 0x01 0x02 0x02 0x10 0x11 0x12 0x12
    [ "$1" = c ] || watched=$1
    "$W/kill-at" "$W/$watched/state/engine/*.step" $REPLY "${!pid}" && echo "$1 $REPLY" >>"$W/steps"
    within 10 is_gone "${!pid}"; if [ "$1" = c ]; then controller "$2"; else agent "$1" "$2"; fi
    sleep $((RANDOM % 4 + 2)); pid=PID_$1; is_gone "${!pid}" && bug "$1 does not start: $(tail -1 "$W/$1.log")"; }
for round in $(seq "$2"); do
    rm -f "$W/rest"; movers=
    for vm in $vms; do case $vm in
        small) decant vm start small --host a --memory 65MiB --vmm mirror --settings '{"threads":1,"rate":8000,"hot":20}' >/dev/null ;;
        hot) decant vm start hot --host b --memory 37MiB --vmm mirror --settings '{"threads":1,"rate":40000,"hot":70}' >/dev/null ;;
        linux) qemu-img create -q -f qcow2 "$W/vms/disk" 128M; pick none writeback
            linux linux 192MiB "mib=48 writes=2000 io=check io_us=3000" "{\"path\":\"$W/vms/disk\",\"format\":\"qcow2\",\"cache\":\"$REPLY\"}" ;;
    esac || setup_failed "$vm did not boot"; done
    for vm in $vms; do mover $vm $RANDOM & movers+=" $!"; done
    sleep $((RANDOM % 3))
    for binary in "$NEW" ${ROLLBACK:+"$OLD" "$NEW"}; do
        pick "a b c" "b a c" "c a b" "c b a" "a c b"; for daemon in $REPLY; do [ "$daemon$binary" = "c$OLD" ] || replace $daemon "$binary"; done
    done
    touch "$W/rest"; wait $movers; sleep 2
    for vm in $vms; do
        within 15 decant vm migrate $vm --timeout 60s &>"$W/out" || { vm_list; bug "$vm cannot be moved: $(tail -1 "$W/out")"; }
    done
    sleep 3; grep -h WRONG "$W"/mirror/*.log 2>/dev/null && bug "a wrong page"
    if [[ $vms = *linux* ]]; then
        speaks linux && [[ $(said linux) = *" 0 failed, 0 bad blocks, 0 bad pages" ]] || bug "linux says: $(said linux)"
    fi
    echo "round $round: $(grep -hs swept "$W"/mirror/*.log | tail -1); $(said linux)"
    for vm in $vms; do decant vm destroy $vm >/dev/null; done; sleep 1
    [[ $vms != *linux* ]] || qemu-img check -q "$W/vms/disk" || [ $? = 3 ] || bug "the image is corrupt"
    left=$(find "$W"/?/memory "$W"/?/state/vms -mindepth 1 -maxdepth 1 ! -name '*.lock'); [ -z "$left" ] || echo "left behind: $left"
    for daemon in a b c; do stop $daemon; done
    # The old controller cannot open the new one's store, so the agents must forget its term too.
    rm -f "$W/store" "$W"/[ab].term "$W"/[ab]/state/term; agent a "$OLD"; agent b "$OLD"; controller "$OLD"
    for h in a:2 b:3; do within 20 decant host add ${h%:*} 127.0.0.${h#*:}:7401 &>/dev/null; done
    within 20 hosts_answer || bug "the old release does not start again: $(tail -qn1 "$W"/?.log)"
done
echo "moves, by exit status: $(cut -d" " -f3 "$W/moves" | sort | uniq -c | xargs)"; echo "replaced at: $(cut -d' ' -f2 "$W/steps" | sort | uniq -c | xargs)"
grep -h panicked -A1 "$W"/?.log && bug "a daemon panicked"
grep -q 'exit 124' "$W/moves" && bug "a move did not end"
fixed "every VM lived, with every page"
