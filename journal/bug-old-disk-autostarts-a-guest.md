# R7-TC2. A host on an old disk autostarts a guest that has left it

**Showed.** A host was rolled back to a snapshot from before a move. libvirt's autostart ran the guest there too, and both copies were listed as `TWO COPIES`. libvirt alone does the same.

**Found by** an outside record of moves under faults.

**Cause,** as read. The hook lets a domain start before the agent has asked anyone, and the host's ledger is as old as its disk. [What a drain then did](bug-stale-twin-replaces-the-real-copy.md) is fixed.

**Open.** A fix was built and taken out again.

**Test.** `libvirt/old-disk-autostarts.sh` is expected to fail.

## The fix that was undone

It is commit 466cb503. Once a controller had watched a host, the hook refused each autostart of a boot, and noted it. The controller said whether the guest had last run on another host, by the hosts' reports and its registry. The agent then started the guest, or entered the departure that its ledger lacked.
The hook told an autostart by libvirtd's thread `daemon-init`, which takes no call until those have ended. That worked under libvirt 9.0, 11.3 and 12.8, and the test above passed.

An outside test broke it within half an hour, both ways:

| set-up | harm |
| --- | --- |
| A move completes while no controller leads, and the hosts then lose power. Or a guest is started anew on another host after its own has died, and that one reboots. | The registry or a dead host's last report still names the old host. So the guest's only home barred it, and turned its autostart off for good. |
| A controller of 0.4.0, or a host that was removed | No word ever came, so no guest started, and a drain never ended. |
| The guest is shut down on its new host before the old one boots | The registry has forgotten it, so the old copy started all the same. The real one was then barred, so no alarm kept a drain from moving the old over it. |

The wrong guess was that the registry knows a guest's owner. It knows where one was last *seen to run*. The first two take only a plain power cut, which is worse than a bug that takes a rollback.

| other options | verdict |
| --- | --- |
| Tell an old disk on the host itself | Nothing can. A snapshot looks like a power cut, and a backup like a clean shutdown. A count in the firmware is rolled back with a virtual host. |
| A note on the shared storage | A guest with only local disks has none, and that is the guest which no lock protects. |
| Let the hook wait for the agent | libvirtd takes no call until its autostarts have ended, and the agent starts after libvirtd. |
| Bar only a guest that runs elsewhere at that moment, and start the rest after a timeout | It bars none wrongly. But it leaves the bug whenever the guest is off, or its host or the controller is silent, and delays every boot. |
| Number each host's departures, and have the controller and the peers remember the highest | Not built. A lower number proves an old disk, so only such a host would be held. Its boot must still wait to be told. |
