#!/bin/bash
# libvirt's own migration must not slow a guest beyond --max-throttle. With `control` that is 0%.
. "$(dirname "$0")/lib/hosts.sh"
gcc -m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none -o "$W/shared/guest" "$LIB/counter.c" 2>"$W/gcc.log" || fail gcc
host a; host b; boot a web "" "$BY_LIBVIRT"; limit=25; [ "$1" != control ] || limit=0
fleet a b; await 60 listed web || fail "not listed"; throttle a 100mbit
decant vm migrate web --to b --postcopy never --max-throttle $limit% --timeout 25s
peak=$(decant migration show web --json | grep -Eo '"peak_throttle_percent": *[0-9]+' | tr -dc 0-9); v a domjobinfo web | grep -i throttle
[ "${peak:-0}" -le $limit ] || bug "--max-throttle was $limit%, and the guest was throttled by $peak%"
decant migration cancel web >/dev/null 2>&1
is_reset() { runs b web || v a qemu-monitor-command web query-migrate-parameters | grep -q '"max-cpu-throttle":99'; }
await 120 is_reset || bug "the limit outlasts its move"
fine "at most ${peak:-0}%"
