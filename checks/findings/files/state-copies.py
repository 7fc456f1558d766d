#!/usr/bin/env -S SUITE=trixie+devices PYTHONPATH=checks/findings/proxy python3 -B
"""state-copies.py CASE [proxy-stream]: where a guest's UEFI variables and TPM keys are after its moves.
    back-and-forth  only on its own host, however often it moves. A later domain of its name starts with the template's variables.
    failed          not on the destination of a move that has failed
    shared          still there, if the hosts share the variables' directory unknown to decant
    power-cut       out of another domain's reach while the source is in doubt, and gone once the controller has told it
    lost-power      still in place on a destination that has lost power after Finish, since they may be the newest, and gone once the source is resumed
    committed       on the destination's disk by the commit, on a file system that does not write a file's data when it replaces another
    rewritten       whole after a power cut on such a file system, though swtpm has just replaced the file of a guest that has arrived
    edited          not on a source whose definition was edited after the pause
    ownerless       the doctor lists those that an earlier release has left
"""

import signal
import sys
import threading

import rig
from domain import QEMU, SHARED, Domain, prepare_storage
from hosts import DECANT, Host, start_controller
from plain import WAY, Pick, migrate, restart, start_hosts
from rig import CONFIRM, FINISH, RESUME, W, sh, wait


def boot(host):
    return Domain("web", host, Pick(), by_stream=WAY == "proxy-stream")


def start_fleet():
    """With `proxy-stream` too, a controller orders its moves."""
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    a, b = hosts = [Host("a"), Host("b")]
    prepare_storage(hosts)
    for host in hosts:
        host.serve(trusts_peers=WAY == "proxy-stream")
    controller, web = start_controller(hosts), boot(a)
    wait(lambda: "running" in sh(f"{DECANT} vm list"), 60, "the controller to list it")
    return a, b, controller, web


def move(web, to):
    for disk in "vda", "vdc":
        web.create_image(to, disk)
    return migrate(web, to)


def left_on(host, web):
    wait(lambda: not web.state_files(host), 15)
    return [f"{host.name} keeps {path}" for path in web.state_files(host)]


def count_files(hosts):
    return sum(int(host.sh("find /var/lib/libvirt/decant /var/lib/libvirt/swtpm /var/lib/libvirt/qemu/nvram -not -lname '*/images/*' | wc -l")) for host in hosts)


def back_and_forth():
    a, b = hosts = start_hosts()
    web, counts = boot(a), []
    for source, destination in (a, b), (b, a), (a, b), (b, a), (a, b):
        assert not move(web, destination)
        if left := left_on(source, web):
            return left
        # The proxy's caller sees to the old disks.
        source.sh("rm -f /var/lib/libvirt/images/web-*")
        counts.append(count_files(hosts))
    wait(lambda: count_files(hosts) <= counts[2], 15)
    wrong = restart(web) + [f"the files grow in number: {counts}"] * (count_files(hosts) > counts[2])
    web.remove(hosts)
    web.console.unlink()
    flash = next(line for line in boot(a).console.read_text().splitlines() if line.startswith("has flash"))
    return wrong + ["a new domain has the old one's variables"] * (set(flash.split()[2:]) != {"0"})


def failed():
    a, b = start_hosts()
    web, calls = boot(a), []
    # By Finish the destination has loaded the guest's TPM.
    b.on_call = lambda procedure: calls.append(procedure) or procedure == FINISH and b.sh("kill -9 $(cat /run/libvirt/qemu/web.pid)", check=False)
    assert move(web, b) and web.host is a and FINISH in calls, "it has not failed at Finish"
    return left_on(b, web) + restart(web)


def shared():
    a, b = hosts = start_hosts()
    for host in hosts:
        host.sh(f"mkdir -p {W}/unlisted {QEMU}/nvram; mount -n --bind {W}/unlisted {QEMU}/nvram")
    web = boot(a)
    assert not move(web, b)
    wait(lambda: not a.sh("ls /var/lib/libvirt/decant/ledger"), 30, "the source to clear up")
    return restart(web)


def power_cut():
    (a, b, controller, web), confirms = start_fleet(), threading.Event()
    a.sync()
    a.on_call = lambda procedure: procedure == CONFIRM and (confirms.set(), threading.Event().wait())
    sh(f"{DECANT} vm migrate web --to b --no-wait")
    assert confirms.wait(90), "Confirm never came"
    controller.send_signal(signal.SIGSTOP)
    a.power_off()
    a.on_call, web.host = lambda _: None, b
    a.forget_unsynced()
    a.boot(agent=False, proxy=False)
    a.revive()
    if not wait(lambda: len([path for path in web.state_files(a) if ".decant-old-" in path]) == 2, 30):
        return [f"in doubt, the source has {web.state_files(a)}"]
    controller.send_signal(signal.SIGCONT)
    wait(lambda: not web.state_files(a), 45)
    return left_on(a, web) + restart(web)


def lost_power():
    (_, b, controller, web), resumes = start_fleet(), threading.Event()
    b.on_call = lambda procedure: procedure == RESUME and (resumes.set(), threading.Event().wait())
    sh(f"{DECANT} vm migrate web --to b --no-wait")
    assert resumes.wait(90), "Resume never came"
    controller.send_signal(signal.SIGSTOP)
    b.sync()
    before = web.state_files(b)
    assert len(before) == 2, before
    b.power_off()
    b.on_call = lambda _: None
    b.forget_unsynced()
    b.boot(agent=False, proxy=False)
    b.revive()
    # The agent sees to such files at each scan, and scans every 5 s.
    has_changed = wait(lambda: web.state_files(b) != before, 15)
    if has_changed:
        return [f"the destination has {web.state_files(b)}, not {before}"]
    controller.send_signal(signal.SIGCONT)
    # b says that the guest may have run, so the source is resumed only without it.
    b.kill("agent")
    resume = f"{DECANT} host remove b; {DECANT} vm resolve web --resume"
    wait(lambda: "resumed" in sh(resume, check=False), 90, "the source to be resumed")
    b.revive()
    wait(lambda: "added" in sh(f"{DECANT} host add b {b.ip}:7401 && echo added", check=False), 60, "the controller to add b")
    return left_on(b, web) + restart(web)


def committed():
    (a, b, _, web), finishes = start_fleet(), threading.Event()
    sh(f"mount -n -o remount,noauto_da_alloc {b.root}/image {b.root}/disk")
    b.on_call = lambda procedure: procedure == FINISH and (finishes.set(), threading.Event().wait())
    sh(f"{DECANT} vm migrate web --to b --no-wait")
    assert finishes.wait(90), "Finish never came"
    keys = b.path(web.tpm).read_bytes()
    assert len(keys) == a.path(web.tpm).stat().st_size, "the destination's swtpm has not written the guest's state"
    b.power_off()
    b.forget_unsynced()
    kept = b.path(web.tpm).read_bytes()
    return [f"after a power cut the TPM's file has {len(kept)} other bytes, not the guest's {len(keys)}"] * (kept != keys)


def rewritten():
    _, b, _, web = start_fleet()
    sh(f"mount -n -o remount,noauto_da_alloc {b.root}/image {b.root}/disk")
    assert "completed" in sh(f"{DECANT} vm migrate web --to b")
    keys = b.path(web.tpm).read_bytes()
    # As swtpm does at each write. Any later sync commits the new name.
    b.sh(f"cat {web.tpm} >{web.tpm}.new; mv {web.tpm}.new {web.tpm}; sync $(dirname {web.tpm})")
    b.power_off()
    b.forget_unsynced()
    # The guest goes on writing to it.
    kept = b.path(web.tpm).read_bytes()
    return [f"after a power cut the TPM's file is empty, in {len(kept)} bytes"] * (len(kept) != len(keys) or not any(kept))


def edited():
    (a, b, _, web), edits = start_fleet(), []
    a.sh("virsh dumpxml --inactive web | sed 's|</name>|&<title>edited</title>|' >/run/edited.xml")
    # Only a define that comes after the pause, and before the definition is locked, is accepted and outlasts the move.
    b.on_call = lambda procedure: procedure == FINISH and edits.append(a.virsh("define /run/edited.xml"))
    assert "completed" in sh(f"{DECANT} vm migrate web --to b") and edits, "it has not moved with an edit"
    web.host, left = b, left_on(a, web)
    kept = a.sh("grep -l edited /var/lib/libvirt/decant/files/web.xml.* 2>/dev/null", check=False)
    return left + ["the edit is lost"] * (not kept) + restart(web)


def ownerless():
    a, _ = start_hosts()
    web = boot(a)
    a.sh(f"cp {web.variables} {QEMU}/nvram/gone_VARS.fd")
    said = a.sh(f"{W}/decant doctor --agent-config {a.root}/agent.toml", check=False)
    return [f"the doctor says: {said}"] * ("gone_VARS" not in said or "web_VARS" in said or str(web.uuid) in said)


rig.main(globals()[sys.argv[1].replace("-", "_")])
