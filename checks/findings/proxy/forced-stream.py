#!/usr/bin/env -S python3 -B
"""Nova forces a move by QEMU's stream while its disk is copied, and then takes its next step of the downtime. The move must stay forced."""

from rig import BY_STREAM, NOVA, POSTCOPY, Host, Nova, main, wait

NON_SHARED_DISK = 1 << 6


def test():
    a, b = Host("a"), Host("b")
    a.allow_postcopy(), b.allow_postcopy()
    a.boot_guest(mib=32, more=BY_STREAM)
    a.sh("head -c 64M /dev/urandom >/var/local.raw"), b.sh("truncate -s 64M /var/local.raw")
    a.virsh("attach-disk web /var/local.raw vdb --subdriver raw --live --config")
    a.slow(5)
    nova = Nova(a.connect().domain(), "b", NOVA | POSTCOPY | NON_SHARED_DISK, migrate_disks="vdb")
    wait(lambda: nova.stats.get("disk_processed", 0) > 0, 60, "the copy")
    a.virsh("'migrate-postcopy web; migrate-setmaxdowntime web 95'", proxied=True)
    return ["the step has undone the force"] * (a.virsh("migrate-getmaxdowntime web") == "95")


main(test)
