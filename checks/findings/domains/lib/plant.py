"""Run inside soak.py, in place of its rounds. Plants a bug for each of the judge's checks, with virsh or by making decant seem to lie,
and exits with 1 if a check stays silent, or fires on what is no bug: a name that is all in brackets."""
REST, BARE, STORED, honest_ask, honest_order = 15, "engine-bare", "engine-disk", ask, order
home = lambda vm: next(h for h in HOSTS if copies.get((vm, h)))
away = lambda vm: next(h for h in HOSTS if not copies.get((vm, h)))


def lie(about, change):
    """For 3 s, each entry of that list is changed."""
    global ask
    ask = lambda *words: [change(it) for it in honest_ask(*words) or []] if words[0] == about else honest_ask(*words)
    time.sleep(3)
    ask = honest_ask


def wrong_page():
    pid = int(open(f"{W}/{home(BARE)}/run/libvirt/qemu/{BARE}.pid").read())
    spans = [[int(it, 16) for it in line.split()[0].split("-")] for line in open(f"/proc/{pid}/maps") if " rw-" in line]
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for first, last in spans:
            if last - first == 128 << 20: memory.seek(first + (5 << 20)), memory.write(b"wrong")
    time.sleep(8)


def wrong_block():
    with open(f"{W}/shared/{STORED}.qcow2", "r+b", 0) as image:
        for at in range(5 << 16, os.fstat(image.fileno()).st_size, 1 << 16): image.seek(at), image.write(b"wrong")
    time.sleep(3)


def wrong_disk():
    shell("FILL=16 define c engine-apart; v c start engine-apart")
    time.sleep(6)


def restore_again(is_first_ended):
    h, other = home(BARE), away(BARE)
    virsh(h, "save", BARE, "/srv/vms/saved"), virsh(h, "restore", "/srv/vms/saved"), time.sleep(4)
    if is_first_ended: virsh(h, "destroy", BARE), time.sleep(1)
    virsh(other, "restore", "/srv/vms/saved"), time.sleep(6)


def boot_again():
    shell(f"define {away(BARE)} {BARE}; v {away(BARE)} start {BARE}")
    time.sleep(6)


def leave(*commands):
    h = away(BARE)
    shell(f"define {h} {BARE}")
    for it in commands: virsh(h, it, BARE)


def false_stayed():
    order("vm", "migrate", BARE, "--to", away(BARE)), time.sleep(2)
    lie("migration", lambda it: dict(it, phase="failed", failure={"vm_outcome": "stayed"}, id="stayed-" + it["id"]))


def undated_stayed(is_true):
    """A move with no timeline is said to have stayed: beside the one that really moves the guest, or in its place."""
    global ask
    old = set(moves)
    stayed = lambda it: dict(it, phase="failed", failure={"vm_outcome": "stayed"}, timeline=[], id="undated-" + it["id"])
    change = lambda it: [it] if it["id"] in old else [stayed(it)] + [it] * is_true
    ask = lambda *words: [new for it in honest_ask(*words) or [] for new in change(it)] if words[0] == "migration" else honest_ask(*words)
    order("vm", "migrate", BARE, "--to", away(BARE)), time.sleep(2), judge_moves()
    ask = honest_ask


def held(is_power_cut):
    """The destination loses its QEMU and its records in postcopy: with its power, which alone is an excuse, or without."""
    h, to = home(BARE), away(BARE)
    shell(f"throttle {h} 20mbit"), order("vm", "migrate", BARE, "--to", to, "--postcopy", "force", "--postcopy-timeout", "3s", "--no-wait")
    shell(f"to_there() {{ decant migration postcopy {BARE}; runs {to} {BARE}; }}; await 60 to_there")
    for vm in VMS: lives[vm].is_excused |= bool(qemu_state(vm, to))
    reboot(to), shell(f"throttle {h} 200mbit"), time.sleep(8)
    if is_power_cut: power_cuts.append((now(), to))


def killed_after_power_cut(is_postcopy):
    """In precopy the destination loses power, which excuses nothing. In postcopy the source does, which is an excuse."""
    h, to = home(BARE), away(BARE)
    shell(f"throttle {h} 5mbit"), order("vm", "migrate", BARE, "--to", to, "--postcopy", "force" if is_postcopy else "never", "--no-wait")
    if is_postcopy: shell(f"to_there() {{ decant migration postcopy {BARE}; runs {to} {BARE}; }}; await 60 to_there")
    else: shell(f"await 60 grep -q \"reason='migration'\" $W/{to}/run/libvirt/qemu/{BARE}.xml")
    cut_power(h if is_postcopy else to), shell(f"throttle {h} 200mbit"), time.sleep(5)
    virsh(to if is_postcopy else h, "destroy", BARE)


def false_completed():
    order("vm", "migrate", BARE, "--to", away(BARE))
    lie("migration", lambda it: dict(it, id="completed-" + it["id"], destination=next(h for h in HOSTS if h not in (it["source"], it["destination"]))))


def false_drained():
    global order
    order = lambda *words: busy.clear() or 0
    busy.set()
    drainer(type("Dice", (), {"uniform": lambda *_: 0, "choice": lambda *_: home(BARE)})())
    order = honest_order


PLANTS = {
    "": lambda: None,
    "wrong-page": wrong_page,
    "wrong-block": wrong_block,
    "wrong-disk": wrong_disk,
    "two-copies virsh-shows-two": lambda: restore_again(False),
    "earlier-copy-ran": lambda: restore_again(True),
    "booted-twice": boot_again,
    "lost-vm": lambda: virsh(home(BARE), "destroy", BARE),
    "no-rest": lambda: (virsh(home(BARE), "suspend", BARE), time.sleep(2)),
    "definition-lost": lambda: virsh(home(BARE), "undefine", BARE),
    "definition-left": leave,
    "autostart-left": lambda: leave("autostart"),
    "autostart-lost": lambda: virsh(home(BARE), "autostart", "--disable", BARE),
    "root-owns-disk": lambda: os.chown(f"{W}/shared/{STORED}.qcow2", 0, 0),
    "false-dead": lambda: lie("vm", lambda it: dict(it, state="failed") if it["spec"]["name"] == BARE else it),
    "false-completed": false_completed,
    "false-stayed": false_stayed,
    "false-stayed (undated)": lambda: undated_stayed(False),
    "(a move that never started)": lambda: undated_stayed(True),
    "(libvirtd restarted at once)": lambda: [(send(pids["libvirtd-a"], signal.SIGKILL), start("libvirtd-a"), time.sleep(1)) for _ in range(5)],
    "outcome-changed": lambda: lie("migration", lambda it: dict(it, phase="failed", failure={"vm_outcome": "stayed"})),
    "crash libvirtd-exited": lambda: ([send(pids[it], signal.SIGKILL) for it in ("agent-a", "libvirtd-b")], time.sleep(2)),
    "false-drained": false_drained,
    "wrong-carrier": lambda: (order("vm", "migrate", BARE, "--to", away(BARE)), lie("migration", lambda it: dict(it, id="carried-" + it["id"], engine="libvirt"))),
    "partial-left": lambda: open(f"{W}/a/var/lib/libvirt/images/disk.decant-partial-1", "w").close(),
    "tpm-lost": lambda: [os.unlink(it) for it in tpm_state("engine-tpm", home("engine-tpm"))],
    "no-rest (held)": lambda: held(False),
    "(held after a power cut)": lambda: held(True),
    "lost-vm (it outlived its destination's power cut)": lambda: killed_after_power_cut(False),
    "(lost with its source's power)": lambda: killed_after_power_cut(True),
}
silent, chosen = [], {name: plant for name, plant in PLANTS.items() if os.environ["PLANT"] == "1" or os.environ["PLANT"] in name}
if not chosen: finish(f"PLANT={os.environ['PLANT']} is in none of these names: {list(PLANTS)}")
for name, plant in chosen.items():
    before, wanted = violations.copy(), name.split("(")[0].strip()
    plant(), judge_daemons(), judge()
    ask, order = honest_ask, honest_order
    fired = {it.split("/")[0] for it in violations - before}
    print(f"planted {name or 'nothing'}: {sorted(fired)}", flush=True)
    silent += set(wanted.split()) - fired if wanted else [f"a false alarm: {it}" for it in fired]
save()
print(f"BUG: the judge missed {silent}" if silent else "OK: every check fired", flush=True)
os._exit(bool(silent))
