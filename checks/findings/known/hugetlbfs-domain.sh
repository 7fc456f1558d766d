#!/bin/bash
# K9. The engine moves a domain on hugetlbfs there and back, with postcopy. Its guest checks every page that it has filled.
# It needs 128 free huge pages, which are a setting of the whole machine: the lab's tests run it in the nested one.
export TRUST=1
QEMU_CONF="hugetlbfs_mount = '/srv/vms/huge'"; . "$(dirname "$0")/../libvirt/lib/hosts.sh"
mkdir "$W/shared/huge"
eval "$(declare -f start_libvirtd | sed 's|^ *daemon |on "$1" mount -n -t hugetlbfs huge /srv/vms/huge; &|')"
host a; host b
MIB=64 FILL=32 boot a web "" "<memoryBacking><hugepages/></memoryBacking>"
fleet a b; await 120 listed web || fail "it is not listed"
for to in b a; do
    # Precopy crawls, so the guest resumes with most of its pages missing.
    id=$(decant vm migrate web --to $to --bandwidth 2mbit --max-downtime 8s --no-wait --json | jq -r .id)
    move() { decant migration show "$id" --json | jq -ce "$1"; }
    await 120 move '.phase == "active"' && await 60 decant migration postcopy "$id" &&
        await 200 move '.phase == "completed" and .engine == "decant" and .stats.remote_faults > 0' ||
        bug "the engine did not move it in postcopy: $(move '{phase, failure, engine, faults: .stats.remote_faults}')"
    grep -q '^Shared_Hugetlb: *[1-9]\|^Private_Hugetlb: *[1-9]' "/proc/$(qemu_pid $to web)/smaps" || bug "it has no huge pages on $to"
    # It checks 1 MiB for each tick.
    enough=$(($(ticks $to web) + 34)); has_checked() { [ "$(ticks $to web)" -ge $enough ]; }
    await 200 has_checked || bug "it does not run on $to"
done
! grep -q BAD "$W"/?/var/log/libvirt/qemu/web.console || bug "the guest saw a wrong page"
fine "it moved there and back"
