#!/usr/bin/env -S python3 -B
"""limited-disk.py nbd|rbd|file|local [mild|control]: a guest writes as fast as it can to a healthy disk that `<iotune>` limits to 8 MiB/s. It must move.
A shared `file` or a `local` one has io='native'. With `mild` the limit is 30 MiB/s, and with `control` 80."""

import sys

import network_disks as lab
from network_disks import W, main, wait

KIND, MIB = sys.argv[1], 80 if "control" in sys.argv else 30 if "mild" in sys.argv else 8


def test() -> list[str]:
    a, b = lab.set_up()
    if KIND in ("nbd", "rbd"):
        disk = lab.disk("network", "type='raw' cache='none'", lab.serve(KIND))
    else:
        path = f"{lab.LOCAL}/disk" if KIND == "local" else f"{W}/shared/disk"
        a.sh(f"truncate -s 64M {path}; chmod 666 {path}")
        disk = lab.disk("file", "type='raw' cache='none' io='native'", f"<source file='{path}'/>")
    lab.boot(a, disk)
    a.virsh(f"blkdeviotune web vda --write-bytes-sec {MIB << 20} --live --config")
    lab.order(a, "q")
    wait(lambda: lab.console().count("done") > 10, 30, "its writes")
    return ["a guest on healthy storage cannot be moved"] * (not any(lab.move(b) for _ in range(2)))


main(test)
