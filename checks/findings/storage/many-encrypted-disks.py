#!/usr/bin/env -S python3 -B
"""many-encrypted-disks.py COUNT: moves a guest with that many shared qcow2 disks, which `qemu-img` has encrypted with its default options."""

import sys

import network_disks as lab
from network_disks import W, main, say, sh, wait

ENCRYPTION = f"<encryption format='luks'><secret type='passphrase' uuid='{lab.KEY}'/></encryption>"


def test() -> list[str]:
    a, b = lab.set_up()
    create = f"qemu-img create -q --object secret,id=k,data=secret -f qcow2 -o encrypt.format=luks,encrypt.key-secret=k {W}/shared/e 24M"
    wait(lambda: not sh(create, check=False), 60, "an image")  # It fails if it cannot time its key's derivation.
    disks = ""
    for n in range(int(sys.argv[1])):
        sh(f"cp {W}/shared/e {W}/shared/e{n}")
        disks += lab.disk("file", "type='qcow2' cache='none'", f"<source file='{W}/shared/e{n}'>{ENCRYPTION}</source>", n)
    lab.boot(a, disks)
    stops = lab.Stops()
    has_moved, is_running = lab.move(b), lab.advances(90)
    say(f"the guest stood still for {max(stops.seconds()):.1f} s; a: {a.state()}; b: {b.state()}")
    return ["it does not move"] * (not has_moved) + ["it does not run"] * (not is_running)


main(test)
