# shellcheck shell=bash
# Sourced. Hosts a and b with the package's hook for libvirt, guests that obey the power button, and a store that can be put back.
export TRUST=1
# shellcheck source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/hosts.sh"
button='short events; __asm__ volatile("inw %1, %0" : "=a"(events) : "Nd"((short)0x600)); if (events \& 0x100) out16(0x604, 0x2000);'
sed "s|for (u32 tick = 0;; tick++) {|out16(0x602, 0x100); & $button|" "$LIB/guest.c" >"$W/guest.c"
gcc -m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none \
    -o "$W/shared/guest" "$W/guest.c" 2>"$W/gcc.log" || fail "gcc"
for name in a b; do
    install -D packaging/libvirt-hook "$W/$name/etc/libvirt/hooks/qemu.d/decant"
    host $name
done
# restart_controller FROM TO: copies one file of the store over another, while no controller runs.
restart_controller() {
    end "$CONTROLLER"
    cp "$W/$1" "$W/$2"
    decant controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 &
    CONTROLLER=$!
    disown
    await 60 decant host list || fail "no controller"
}
back_up_store() { restart_controller store backup; }
restore_store() { restart_controller backup store; }
reboot_host() { power_off "$1"; power_on "$1"; start_agent "$1"; }
has_autostart() { v "$1" dominfo "$2" | grep -q '^Autostart: *enable'; }
host_list_has() { decant host list | grep -Eq "$1"; }
