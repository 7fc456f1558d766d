"""case.py NAME WORK_DIR: one case of `run`."""

import json
import re
import sys
from collections.abc import Callable
from itertools import chain
from pathlib import Path
from typing import Any

from machines import NEW, OLD, ROOT, Fleet, say, side_by_side, until

START = f"decant rollout start --kernel {NEW} --reboot kexec"
# A failure does not pause these.
WITH_FALL_BACK = f"{START} --canaries 0 --max-failures 1"


def readme_commands(heading: str) -> list[str]:
    section = (ROOT / "README.md").read_text().split(f"## {heading}\n")[1]
    return section.split("```sh\n")[1].split("```")[0].splitlines()


def enrolled(work: Path, guests: dict[str, list[str]], is_fresh: bool = False) -> Fleet:
    """Hosts that ran these guests before decant came, set up by the README's first commands.

    `enroll` takes one host at a time, so unless they must be fresh they get the package side by side first.
    """
    fleet = Fleet(work, " ".join(guests))
    side_by_side(lambda host: [fleet.start_guest(host, guest) for guest in guests[host]], guests)
    install, enroll, *_ = readme_commands("Draining a libvirt host")
    side_by_side(lambda name: fleet.on(name, f"cd /srv/vms; {install}"), ["ctl", *([] if is_fresh else guests)])
    fleet.on("ctl", re.sub(" a b$", " " + " ".join(guests), enroll))
    count = sum(map(len, guests.values()))
    until("the guests to be listed", lambda: len(ask(fleet, "vm list")) == count)
    say("the hosts are enrolled")
    return fleet


def ask(fleet: Fleet, command: str) -> Any:
    """Exit code 4 says that the controller has not answered in time, as on a busy machine, and to ask again."""
    again = f'until decant {command} --json >answer 2>error; do [ $? = 4 ] || {{ cat error; exit 1; }}; sleep 5; done'
    return json.loads(fleet.on("ctl", f"timeout 30m sh -c '{again}'; cat answer"))


def members(fleet: Fleet) -> dict[str, Any]:
    return {host["name"]: host for host in ask(fleet, "rollout status")["hosts"]}


def check_at_rest(fleet: Fleet, host: str) -> None:
    """Nothing is left that could reboot a host which takes VMs."""
    fleet.on(host, "! ls /etc/decant/kernel-trial && ! ls /run/decant-trial/armed && ! ls /run/libvirt/decant-drained")
    assert fleet.on(host, "systemctl show --value -p RuntimeWatchdogUSec; cat /sys/kernel/kexec_loaded").split() == ["0", "0"]
    assert fleet.on(host, "cat /sys/class/watchdog/watchdog0/state") == "inactive"


def reboot(fleet: Fleet, host: str) -> None:
    boot = fleet.on(host, "cat /proc/sys/kernel/random/boot_id")
    fleet.attempt(host, "systemctl reboot")
    until("the reboot", lambda: fleet.attempt(host, f"grep -v {boot} /proc/sys/kernel/random/boot_id")[0] == 0)


def break_next_kernel(fleet: Fleet, host: str, fault: str) -> None:
    """The old kernel's initramfs is not made again, so only the new one has this."""
    script = f'#!/bin/sh\n[ "$1" != prereqs ] || exit 0\n{fault}'
    fleet.put(host, "/etc/initramfs-tools/scripts/init-top/fault", script)


def readme(work: Path) -> None:
    """The README's commands patch three hosts by kexec, with their guests running."""
    guests = {"a": ["web", "db"], "b": ["mail"], "c": ["dns"]}
    fleet = enrolled(work, guests, is_fresh=True)
    assert f"4 VMs on 3 hosts are not on {NEW}" in fleet.operator(f"decant host list --not-on {NEW}")
    for command in readme_commands("Patching a fleet"):
        printed = fleet.operator(re.sub(r"\d\.\d+\.\d+\+deb13-amd64", NEW, command))
        assert "rollout start" not in command or "finished: 3 of 3 hosts patched" in printed
    assert f"every host is on {NEW}" in fleet.operator("decant report")
    for host in guests:
        assert fleet.kernel(host) == NEW and fleet.came_by_kexec(host)
        check_at_rest(fleet, host)
    for guest in chain(*guests.values()):
        fleet.check_alive(guest)
    assert {move["engine"] for move in ask(fleet, "migration list")} == {"decant"}
    assert fleet.on("ctl", "ls ~decant/.ssh", expected=2), "the controller has a key"

    fleet.operator("decant host drain a")
    reboot(fleet, "a")
    assert fleet.kernel("a") == NEW and not fleet.came_by_kexec("a"), "an operator's reboot undoes the patch"
    fleet.on("a", "[ ! -e /etc/default/grub.d/zz-decant.cfg ]")


def check_fallen_back(fleet: Fleet) -> None:
    """`a` falls back twice, and then takes the guest of `b`, which has nowhere else to go."""
    printed = fleet.operator(WITH_FALL_BACK, expected=1)
    assert "1 of 2 hosts patched" in printed and "a: not patched, and runs on with its old kernel" in printed
    assert f"1 VM on 1 host is not on {NEW}" in printed
    assert len(members(fleet)["a"]["turn"]["fallbacks"]) == 2
    assert fleet.console("a").count("FAULT") == 2
    assert (fleet.kernel("a"), fleet.kernel("b")) == (OLD, NEW)
    assert fleet.on("a", "virsh domstate web") == "running"
    fleet.check_alive("web")
    check_at_rest(fleet, "a")


def panic(work: Path) -> None:
    """A kernel that panics ends in the old one, after kexec and after a full boot."""
    fleet = enrolled(work, {"a": [], "b": ["web"]})
    break_next_kernel(fleet, "a", "echo FAULT; echo c >/proc/sysrq-trigger")
    check_fallen_back(fleet)


def no_network(work: Path) -> None:
    """So does one that has no network."""
    fleet = enrolled(work, {"a": [], "b": ["web"]})
    load = f'if [ "$(uname -r)" = {OLD} ]; then modprobe --ignore-install virtio_net; else echo FAULT >/dev/console; fi'
    fleet.put("a", "/etc/modprobe.d/fault.conf", f"install virtio_net {load}")
    check_fallen_back(fleet)


def hang(work: Path) -> None:
    """A kernel that hangs after kexec is reset by the watchdog, and a full boot then patches its host."""
    fleet = enrolled(work, {"a": []})
    fault = 'case $(cat /proc/cmdline) in BOOT_IMAGE=*) ;; *) echo FAULT; while :; do sleep 1000; done ;; esac'
    break_next_kernel(fleet, "a", fault)
    assert f"after its `kexec` step it came back on {OLD}" in fleet.operator(WITH_FALL_BACK)
    assert fleet.console("a").count("FAULT") == 1
    assert fleet.kernel("a") == NEW and not fleet.came_by_kexec("a")
    check_at_rest(fleet, "a")


def crash_under_guests(work: Path) -> None:
    """A kernel that crashes only under guests costs no VM beyond the canary's, whose host is back on the old one."""
    guests = {"a": ["web", "db"], "b": ["mail", "dns"], "c": ["log", "git"]}
    fleet = enrolled(work, guests)
    # Each guest that has arrived gets a definition.
    crash = f'[ "$(uname -r)" = {NEW} ] || exit 0\nuntil ls /etc/libvirt/qemu/*.xml; do sleep 1; done\nsleep 20'
    unit = "[Service]\nExecStart=/usr/local/bin/fault\n[Install]\nWantedBy=multi-user.target"
    for host in guests:
        fleet.put(host, "/usr/local/bin/fault", f"#!/bin/sh\n{crash}\necho FAULT >/dev/console; echo c >/proc/sysrq-trigger")
        fleet.put(host, "/etc/systemd/system/fault.service", unit)
        fleet.on(host, "systemctl -q enable fault")
    assert "paused" in fleet.operator(START, expected=3)
    (canary,) = (name for name, host in members(fleet).items() if host["stage"] == "failed")
    assert [host for host in guests if "FAULT" in fleet.console(host)] == [canary]
    fleet.await_up(canary)
    assert [fleet.kernel(host) for host in guests] == [OLD] * 3
    running = [guest for host in guests for guest in fleet.on(host, "virsh list --name").split()]
    lost = set(chain(*guests.values())) - set(running)
    assert 0 < len(lost) <= 3 and lost <= set(members(fleet)[canary]["turn"]["vms_at_failure"]), lost
    for guest in running:
        fleet.check_alive(guest)
    fleet.operator("decant report --summary")


def deaths(work: Path) -> None:
    """A misspelt kernel drains nothing. A step outlives its agent's whole unit and the controller, and runs once."""
    fleet = enrolled(work, {"a": ["web"], "b": []})
    printed = fleet.operator("decant rollout start --kernel 9.9.9-amd64 --reboot kexec --canaries 0 --max-failures 2", expected=1)
    assert printed.count("| apt knows no package linux-image-9.9.9-amd64") == 2
    assert not ask(fleet, "migration list") and not any(host["cordoned"] for host in ask(fleet, "host list"))

    wait = "echo run >>/srv/vms/runs; until [ -e /srv/vms/go ]; do sleep 1; done"
    fleet.put("b", "/usr/local/sbin/kexec", f'#!/bin/sh\ncase $* in *--load*) {wait} ;; esac\nexec /usr/sbin/kexec "$@"')
    fleet.on("b", "apt-get -qq install kexec-tools")
    fleet.operator(f"{START} --canaries 0 --no-wait")
    until("the step", (fleet.shared / "runs").exists)
    fleet.on("b", "systemctl kill -s KILL decant-agent")
    fleet.on("ctl", "systemctl kill -s KILL decant-controller; rm -rf /run/decant-hooks/*")
    until("the new leader", lambda: "its own step" in fleet.attempt("ctl", "decant rollout status")[1])
    (fleet.shared / "go").touch()
    until("the end", lambda: ask(fleet, "rollout status")["state"] != "running")
    assert "finished: 2 of 2 hosts patched" in fleet.operator("decant rollout status")
    assert (fleet.shared / "runs").read_text() == "run\n"
    fleet.check_alive("web")


CASES: list[Callable[[Path], None]] = [readme, panic, hang, no_network, crash_under_guests, deaths]

if __name__ == "__main__":
    (case,) = (case for case in CASES if case.__name__ == sys.argv[1].replace("-", "_"))
    case(Path(sys.argv[2]))
    say("passed")
