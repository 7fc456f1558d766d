#!/bin/bash
# usage: h15-stuck-bystander.sh [control]
# A daemon that has nothing to do with decant waits for hung storage while it changes its memory map. Then an agent restarts.
# In `control` that process leads no session.
. "$(dirname "$0")/lib.sh"
truncate -s 1M "$W/backing"; ONE_MOUNT=1 storage "$W/backing"
start_fleet; boot web a
touch "$W/backing.hang-write"
$([ -n "$1" ] || echo setsid) python3 -c '
import ctypes, mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR); memory = mmap.mmap(file, 4096); memory[0] = 1
address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
MAP_FIXED = 16; ctypes.CDLL(None).mmap(address, 4096, mmap.PROT_READ, mmap.MAP_SHARED | MAP_FIXED, file, 0)' "$W/vms/shared/disk" &
sleep 2; grep -q '^State:.D' /proc/$!/status || setup_failed "it is not stuck"
stop a; agent a
is_up() { [ "$(grep -c 'the agent is up' "$W/a.log")" = 2 ]; }
within 30 is_up; was_up=$?
head -n 4 /proc/$PID_a/stack; vm_list; rm "$W/backing.hang-write"
[ $was_up = 0 ] && fixed "the agent starts"
within 30 is_up || setup_failed "it does not start with the storage back either"
bug "the agent does not start until a stranger's storage is back"
