#!/bin/bash
# unplugged-in-precopy.sh always|never [memfd]: with that `qemu_log`, a Linux guest's virtio-mem is shrunk once its pages have been
# sent. The move must complete, and the guest's data be whole.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
# A check is `condition && condition || bug`, and `await` calls functions by name.
# shellcheck disable=SC2015,SC2317
. "$(dirname "$0")/lib/hosts.sh"
TABLE="qemu_log = '$1'"; host a; host b; cp target/guests/devices.kernel "$W/shared/kernel"
mkdir "$W/root"; cat >"$W/root/own" <<'END'
#!/bin/busybox sh
/bin/busybox --install -s /bin; mount -t devtmpfs dev /dev; mount -t proc proc /proc
for module in $(cat /drivers/base /drivers/virtiomem | awk '!seen[$0]++'); do insmod $module; done
until [ $(awk '/MemTotal/ { print $2 }' /proc/meminfo) -gt 400000 ]; do sleep 0.1; done
mount -t tmpfs -o size=400M tmp /tmp
head -c 4194304 /dev/urandom >/tmp/kept; md5sum /tmp/kept >/tmp/sum
for it in $(seq 50); do cat /tmp/kept; done >/tmp/freed; rm /tmp/freed
while sleep 0.2; do md5sum -sc /tmp/sum && echo tick || echo BAD; done
END
chmod +x "$W/root/own"; { cat target/guests/devices.initrd; echo own | (cd "$W/root" && "$OLDPWD/target/guests/nested/busybox" cpio -o -H newc); } >"$W/shared/initrd"
# Debian's kernel would zero each page that it unplugs, which any tracker sees.
MIB=512 OS="<initrd>/srv/vms/initrd</initrd>" FILL="console=ttyS0 quiet init_on_alloc=0 rdinit=/own memhp_default_state=online_movable" xml web \
    "<memory model='virtio-mem'><target><size unit='MiB'>256</size><node>0</node><block unit='MiB'>2</block><requested unit='MiB'>256</requested></target></memory>" \
    "<maxMemory unit='GiB'>2</maxMemory><cpu><numa><cell cpus='0' memory='256' unit='MiB'/></numa></cpu>
     ${2:+<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>}" | sed s,vms/guest,vms/kernel, >"$W/domain.xml"
v a define "$W/domain.xml" >/dev/null && v a start web >/dev/null && await 40 grep -q tick "$W/a/var/log/libvirt/qemu/web.console" || fail "no guest: $(tail "$W/a/var/log/libvirt/qemu/web.console")"
fleet a b; await 60 listed web || fail "web is not listed"
# libvirt takes no resize in a move. The guest acts on one in its own time, so here the monitor gives it late.
resize() { v "$1" qemu-monitor-command web --hmp qom-set /machine/peripheral/virtiomem0 requested-size "$2"; }
has() { v "$1" qemu-monitor-command web --hmp qom-get /machine/peripheral/virtiomem0 size | grep -qw "$2"; }
hold web BeforePause; decant vm migrate web --to b --no-wait >/dev/null || fail "no move"
held web BeforePause; resize a 0; await 60 has a 0 || fail "the guest does not unplug: $(resize a 0 2>&1)"
release web BeforePause
await 90 eval "phase completed || phase failed" || bug "the move does not end"
phase completed || bug "$(decant migration show web | head -n 1)"
decant migration show web | grep -Eq "^sent +[2-4][0-9]{2} MiB" || fail "its guest has not used that memory: $(decant migration show web)"
[ "$*" != "always memfd" ] || grep -q "own dirty log tracks" "$W/a-agent.log" || fail "the log was not used: $(grep -i log "$W/a-agent.log")"
resize b 256M; await 60 has b $((256 << 20)) && await 20 advances b web && ! grep -q BAD "$W"/?/var/log/libvirt/qemu/web.console || bug "the guest is harmed"
fine "it has moved"
