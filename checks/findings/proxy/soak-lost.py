#!/usr/bin/env -S python3 -B
"""soak-lost.py SEED SECONDS timeout=SECONDS: two guests cross, and one host is lost for good at a random moment. It is replaced only after the verdict.

The guest that was leaving the survivor runs on there, or has gone with a call that said so, or is held with a call that waits for the operator.
The one that was arriving runs with every page right, or is gone. Nothing else is left, and both names can be booted again."""
from rig import *
import collections, random

def test():
    rng, end, tally = random.Random(int(sys.argv[1])), time.time() + int(sys.argv[2]), collections.Counter()
    a, b = Host("a", mbit=200), Host("b", mbit=200)
    while time.time() < end:
        survivor, lost = rng.sample([a, b], 2)
        homes = dict(zip(("leaving", "arriving"), (survivor, lost)))
        for vm, host in homes.items():
            host.boot_guest(vm, mib=64, hot_mib=16, writes_a_second=3000)
        moves = {vm: Nova(host.connect().domain(vm), (lost if host is survivor else survivor).name, NOVA | rng.choice([0, POSTCOPY, POSTCOPY]), 500) for vm, host in homes.items()}
        for nova in moves.values():
            nova.flags & POSTCOPY and threading.Timer(rng.uniform(0.3, 1.5), nova.force_complete).start()
        vm, moment = rng.choice(list(homes)), rng.choice(["any", "pause", "pause", "pause"])
        def status(host, vm):
            try:
                return open(f"{host.dir}/run/libvirt/qemu/{vm}.xml").read(600)
            except OSError:
                return ""
        limit = time.time() + 20
        while moment == "pause" and "state='running'" in status(homes[vm], vm) and time.time() < limit:
            time.sleep(0.001)
        time.sleep(rng.uniform(0, 4) if moment == "any" else rng.expovariate(1 / rng.choice([0.03, 0.5])))
        lost.cut()
        ran_there = "state='running'" in status(lost, "leaving")
        lost.power_off()
        if is_restarted := rng.random() < 0.3:
            survivor.kill("agent"), survivor.start("agent")
        nova, wrong = moves["leaving"], []
        holds = lambda: any(it["spec"]["name"] == "leaving" and it["state"] == "held" for it in survivor.report()["vms"])
        is_settled = lambda: (nova.said or holds()) and all(survivor.phase(it) in (None, "completed", "failed", "cancelled") for it in homes)
        wrong += ["a move does not end"] * (not wait(is_settled, PATIENCE))
        is_held = holds()
        wrong += ["a call has ended with no word of its guest"] * bool(is_held and nova.said)
        wanted = {"leaving": ["gone" if nova.said == "success" else "paused" if is_held else "running"], "arriving": ["gone", "running"]}
        look = lambda vm: survivor.state(vm).split()[0] if survivor.qemu(vm) else "gone"
        wait(lambda: all(look(vm) in wanted[vm] for vm in homes), 40)
        for vm in homes:
            state = look(vm)
            tally[vm, state] += 1
            wrong += [f"{vm} is {state}"] * (state not in wanted[vm])
            wrong += [f"{vm} has a wrong page"] * (state == "running" and Mailbox(survivor, vm).wrong_pages() > 0)
        wrong += ["an earlier copy runs"] * (ran_there and look("leaving") == "running")
        wrong += ["a move that said success has no guest"] * (moves["arriving"].said == "success" and look("arriving") != "running")
        say(f"{vm} at {moment}, agent restarted: {is_restarted}:", {vm: (look(vm), survivor.phase(vm), (moves[vm].said or "nothing")[:150]) for vm in homes})
        if is_held and not wrong:
            how = "discard" if ran_there else "resume"
            said = survivor.sh(f"{W}/decant vm resolve leaving --{how} --local={survivor.dir}/agent.toml", check=False)
            if not wait(lambda: look("leaving") == ("gone" if ran_there else "running"), 40):
                wrong.append(f"--{how} leaves it {look('leaving')}: {said}")
            elif wait(lambda: nova.said, 60) in (None, "success"):
                wrong.append("the call does not fail")
            elif not ran_there and Mailbox(survivor, "leaving").wrong_pages():
                wrong.append("the resumed copy has a wrong page")
        if wrong:
            return wrong
        sh(f"rm -f {lost.dir}/etc/libvirt/qemu/*.xml")
        lost.boot(200)
        for vm in homes:
            survivor.virsh(f"destroy {vm}", check=False), survivor.virsh(f"undefine {vm}", check=False)
    say(dict(tally))
    return []

main(test, limit=int(sys.argv[2]) + 400)
