#!/usr/bin/env -S SUITE=forky PYTHONPATH=checks/findings/proxy python3 -B
"""copied-chains.py CASE [WAY]: after a copy through the proxy, the guest's next start must find its data.

back       the overlay leaves by the engine, and returns to the place of its old file, whose header names a base
defined    its definition lists its base, and its live XML does not
missing    the same, and the destination lacks that base
header     its live XML lists its base, and its top image is copied to a place whose header names another, or with `flat` none
own        the destination's own definition lists its base, and none goes along
version    as `defined`, into a blank qcow2 file of version 2
raw        its top image is copied to a place whose header names the right base, as raw
twice      the same, to a place that lies on nothing, while its other disk lies on that base too
format     `--xml` copies a raw disk into a qcow2 file at the same path
"""

import sys
from pathlib import Path

import rig
from domain import IMAGES, SHARED, Domain
from judge import Violation
from plain import WAY, WHOLE, Pick, migrate, restart, start_hosts


def start_with_zeros_over_data(host):
    """As after a guest's mkfs or fstrim."""
    domain = Domain("web", host, Pick(), by_stream=WAY == "proxy-stream" and "back" not in sys.argv, has_state=False)
    host.virsh("destroy web --graceful")
    host.sh(f"qemu-io -c 'write -z 16M 1M' {domain.disks['vdc']}")
    domain.read_console()
    domain.ledger.cells = {cell: values for cell, values in domain.ledger.cells.items() if cell[1] < 256}
    assert not domain.start(host)
    return domain


def make_places(domain, host):
    for disk in "vda", "vdc":
        domain.create_image(host, disk, False)


def choose_way(domain):
    """For a domain whose first move was the engine's."""
    if WAY == "proxy-stream":
        domain.host.virsh("metadata web urn:decant:engine --key decant --set '<engine>libvirt</engine>' --live --config")


def back(a, b):
    domain = start_with_zeros_over_data(a)
    make_places(domain, b)
    assert not migrate(domain, b)
    if WAY == "proxy-engine":
        a.sh(f"rm {IMAGES}/base.qcow2")
    choose_way(domain)
    assert not migrate(domain, a)
    return restart(domain)


def defined(a, b):
    domain = start_with_zeros_over_data(a)
    a.sh("virsh dumpxml web >/run/web.xml; virsh define /run/web.xml")
    make_places(domain, b)
    if "version" in sys.argv:
        b.sh(f"qemu-img create -f qcow2 -o compat=0.10 {domain.disks['vdc']} 18M")
    said = migrate(domain, b)
    if "missing" in sys.argv:
        assert not said or "base.qcow2" in said, said
    else:
        assert not said or WAY != "proxy-engine" and "<backingStore>" in said, said
    return restart(domain)


def missing(a, b):
    b.sh(f"rm {IMAGES}/base.qcow2")
    return defined(a, b)


def header(a, b):
    pick = Pick()
    pick.shares_base = True
    domain, top = Domain("web", a, pick, has_state=False), WHOLE.replace("-all", "-inc")
    for disk in "vda", "vdc":
        domain.create_image(b, disk)
    assert not migrate(domain, b, top)
    choose_way(domain)
    assert "base.qcow2" in b.virsh("dumpxml --migratable web")
    if "flat" in sys.argv:
        domain.create_image(a, "vdc", False)
    else:
        a.sh(f"cd {SHARED}; qemu-img create -f qcow2 old.qcow2 18M; qemu-io -c 'write -P 0xee 0 18M' old.qcow2; qemu-img rebase -u -F qcow2 -b $PWD/old.qcow2 {domain.disks['vdc']}")
    if said := migrate(domain, a, top):
        assert "would follow its header" in said, said
        domain.create_image(a, "vdc")
        assert not migrate(domain, a, top)
    return restart(domain)


def own(a, b):
    domain = start_with_zeros_over_data(a)
    a.sh(f"virsh dumpxml web >{SHARED}/b.xml"), b.virsh(f"define {SHARED}/b.xml")
    make_places(domain, b)
    said = migrate(domain, b, defines=False)
    assert not said or "<backingStore>" in said, said
    return restart(domain)


def raw(a, b):
    domain = Domain("web", a, Pick(), by_stream=WAY == "proxy-stream", has_state=False)
    make_places(domain, b)
    if "twice" in sys.argv:
        a.virsh("destroy web --graceful")
        a.sh(f"qemu-img rebase -F qcow2 -b {IMAGES}/base.qcow2 {domain.disks['vda']}")
        assert not domain.start(a)
    disk, base_format = ("vda", "qcow2") if "twice" in sys.argv else ("vdc", "raw")
    b.sh(f"qemu-img create -f qcow2 -F {base_format} -b {IMAGES}/base.qcow2 {domain.disks[disk]} 18M")
    said = migrate(domain, b, WHOLE.replace("-all", "-inc"))
    assert not said or "would follow its header" in said, said
    return restart(domain)


def other_format(a, b):
    pick = Pick()
    pick.format = "raw"
    domain = Domain("web", a, pick, by_stream=WAY == "proxy-stream", has_state=False)
    xml = Path(SHARED, "new.xml")
    xml.write_text(a.virsh("dumpxml web --migratable").replace("type='raw'", "type='qcow2'", 1))
    b.sh(f"qemu-img create -f qcow2 {domain.disks['vda']} 18M")
    domain.create_image(b, "vdc", False)
    if said := migrate(domain, b, f"{WHOLE} --xml {xml}"):
        assert "--persistent-xml" in said, said
        assert not migrate(domain, b, f"{WHOLE} --xml {xml} --persistent-xml {xml}")
    return restart(domain)


CASES = {"back": back, "defined": defined, "missing": missing, "header": header, "own": own, "version": defined, "raw": raw, "twice": raw, "format": other_format}


def test():
    try:
        return CASES[sys.argv[1]](*start_hosts())
    except Violation as violation:
        return [str(violation)]


rig.main(test)
