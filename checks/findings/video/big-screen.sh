#!/bin/bash
# big-screen.sh [control]: a guest with virtio video has three frame buffers for a 4K screen. Its host must drain. The control has one.
# shellcheck source=../libvirt/lib/own-init.sh
. "$(dirname "$0")/../libvirt/lib/own-init.sh"
host a; host b; buffers=3; [ "$1" != control ] || buffers=1
gcc -O2 -static -o "$W/root/screen" "$(dirname "$0")/lib/screen.c" 2>>"$W/gcc.log" || fail gcc
driver virtio_gpu; linux "base virtio_gpu" "exec /screen $buffers"
MIB=512 boot_linux a web "<video><model type='virtio'/></video>"
fleet a b; await 60 listed web || fail "web is not listed"
timeout 70 decant host drain a >"$W/drain" 2>&1 && await 10 advances b web && fine "it has moved"
tail -n 4 "$W/drain" | cut -c-250
bug "the host does not drain: $(grep -m 1 -o 'the migration failed.*' "$W/a-agent.log" | cut -c-250)"
