#!/usr/bin/env -S python3 -B
"""last-poll.py engine|stream DAEMON...: those daemons restart after Migrate has succeeded, and before Nova's next poll."""
from rig import *

def test():
    a, b = Host("a", mbit=100), Host("b")
    a.boot_guest(mib=64, disk_more=WAY_DISK)
    domain, is_held, is_free = a.connect().domain(), threading.Event(), threading.Event()
    def poll():
        if polls and polls[-1][0] == "UNBOUNDED":
            is_held.set(), is_free.wait()
        polls.append(Domain.job(domain))
        return polls[-1]
    domain.job, polls = poll, []
    nova = Nova(domain, "b")
    wait(is_held.is_set, 60, "a poll of the move")
    a.slow(None)
    assert wait(lambda: nova.said, 90) == "success", nova
    [a.kill(it) for it in sys.argv[2:]]
    [a.start(it) for it in sys.argv[2:]]
    is_free.set()
    wait(lambda: nova.record, 60, "Nova's record")
    say(nova, "| on b:", b.state())
    return ["the guest has moved, and Nova records the source"] * (nova.record != "completed")

main(test)
