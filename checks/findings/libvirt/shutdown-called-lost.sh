#!/bin/bash
# In postcopy the destination's agent restarts, and the move goes on. Later in that postcopy the guest powers itself off.
# The move must complete, and leave one definition with autostart and its checkpoint. control: no restart.
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
# The project's guest, which now powers off when a byte comes on its serial port.
sed 's|u32 n = tick / 4;|& char s; __asm__ volatile("inb %1, %0" : "=a"(s) : "Nd"((short)0x3fd)); if (s \& 1) out16(0x604, 0x2000);|' "$LIB/guest.c" >"$W/guest.c"
gcc -m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none -o "$W/shared/guest" "$W/guest.c" 2>"$W/gcc.log" || fail gcc
host a; host b
FILL=1 xml web "$(disk /srv/vms/web.qcow2)" | sed "s|<serial type='pty'>|<serial type='unix'><source mode='bind' path='/var/lib/libvirt/qemu/web.serial'/>|; s|<cmdline>1<|<cmdline>96<|" >"$W/web.xml"
v a "define $W/web.xml; start web; autostart web; checkpoint-create-as web monday" >/dev/null || fail "boot"
await 60 advances a web || fail "no ticks"
fleet a b; await 60 listed web || fail "web is not listed"; throttle a 10mbit; hold_postcopy web
decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
to_held_postcopy web; sleep 1
[ -n "$CONTROL" ] || { end "${AGENT[b]}"; start_agent b; }
sleep 5; await 20 phase postcopy-active || fail "the postcopy does not go on"
python3 -c 'import socket,sys,time; s=socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); s.send(b"x"); time.sleep(2)' "$W/b/var/lib/libvirt/qemu/web.serial" || fail "serial"
release web Postcopy; wait $move; tail -n 2 "$W/outcome"; sleep 6; decant vm list; grep 'shutting down' "$W/b/var/log/libvirt/qemu/web.log"
for h in a b; do echo "$h: $(state $h web); $(v $h dominfo web 2>&1 | grep 'Autostart:' | xargs); checkpoints: $(v $h checkpoint-list web --name 2>/dev/null | xargs)"; done | tee "$W/left"
! runs b web || fail "the guest did not power off"
[ -z "$(state a web)" ] || bug "a clean shutdown is reported as a lost VM, and leaves two definitions with no autostart"
grep -q '^b:.*enable.*monday' "$W/left" || bug "the definition lacks its autostart or checkpoint"
fine "one definition, with autostart and checkpoint"
