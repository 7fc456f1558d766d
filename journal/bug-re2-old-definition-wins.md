# RE2. An edit in postcopy made the destination's old definition win

**Showed.** After `virsh edit` in postcopy the true definition was on neither host, and the guest restarted on an old image.

**Found by** the tester who checked a record of domains under load.

**Cause.** Until the last page, every edit started from the definition that the destination had from before.

**Fix.** That one is replaced as soon as the guest runs. Whichever of two definitions loses is set aside.

**Test.** `checks/findings/libvirt/old-definition-wins.sh`.
