# L14. `drained` while libvirtd was frozen and a guest ran

**Showed.** A domain started on a drained host just as libvirtd hung. `host drain` exited with 0 for 40 s.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** The agent doubted its list only when a call had failed, which takes 40 s. A start that is under way sends no event.

**Fix.** Each report checks libvirt's pid files against the list, which needs no libvirtd. And a cheap call is made every second, on a connection of its own: a host whose libvirtd has not answered for 3 s is not empty.

**Cost.** One more connection to libvirtd, and one call a second.

**Test.** `strangers::tests::a_host_is_in_doubt_while_a_domain_is_unlisted_or_libvirtd_is_silent`. `checks/findings/libvirt/frozen-libvirtd-drained.sh` first showed it.

**Second reader.** Its test fails if neither an unlisted domain nor libvirtd's silence raises a doubt. No new attack was run.
