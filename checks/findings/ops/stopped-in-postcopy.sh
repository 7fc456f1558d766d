#!/bin/bash
# stopped-in-postcopy.sh reboot|upgrade: systemd stops an agent in postcopy, and the move must complete.
#   reboot   the source is rebooted
#   upgrade  the destination's package is installed again, and its libvirtd crashes while the agent stops
# shellcheck disable=SC2016 # The machines expand these.
# shellcheck source=/dev/null
. "$(dirname "$0")/../newcomer/machines.sh"
quietly ctl "apt-get install -y ./decant_*.deb; $ENROLL a b"
domain a web
# In a container libvirt registers no machine. This gives QEMU the scope that it has on a real host.
quietly a 'pid=$(cat /run/libvirt/qemu/web.pid); grep -q machine-qemu /proc/$pid/cgroup ||
    busctl call org.freedesktop.machine1 /org/freedesktop/machine1 org.freedesktop.machine1.Manager CreateMachineWithNetwork "sayssusaia(sv)" \
    qemu-1-web 0 libvirt-qemu vm $pid "" 0 3 Slice s machine.slice After as 2 libvirtd.service virtqemud.service Before as 1 virt-guest-shutdown.target
    timeout 120 sh -c "until grep -q lab:.ready /srv/vms/web.log; do sleep 1; done"
    tc qdisc replace dev host0 root tbf rate 4mbit burst 128k latency 400ms'
quietly ctl 'decant vm migrate web --to b --no-wait --streams 2; until decant migration postcopy web; do sleep 1; done
    timeout 60 sh -c "until decant migration list | grep postcopy-active; do sleep 0.2; done"'
if [ "$1" = reboot ]; then
    say a 'systemctl stop decant-hold-reboot; systemctl reboot'
else
    quietly b 'systemd-run --unit upgrade sh -c "dpkg -i /root/decant_*.deb"
        timeout 30 sh -c "until journalctl -u decant-agent | grep -q stopping,.once; do sleep 0.2; done"
        systemctl kill --kill-whom=main -s KILL libvirtd'
    quietly a 'tc qdisc del dev host0 root'
fi
has_completed() { on ctl bash --login <<<'decant migration list' | grep -q completed; }
within 300 has_completed && runs b web && fixed "the agent finished the move"
say ctl 'decant migration show web'; say b 'systemctl list-jobs'
bug "the move has not completed"
