# X6. A restart of libvirtd after the commit gave Nova the wrong host

**Showed.** `wrong-host.py`: the call failed, the guest ran on the destination, and Nova recorded the source.

**Cause.** The proxy hung up on its caller when libvirtd did, though it was alive and the move went on.

**Fix.** When libvirtd goes, the proxy cancels the caller's moves. If it is too late for one, it keeps the connection: it answers keepalives and polls, fails other calls, sends Migrate's reply, waits for one more poll, and then closes.
A proxy that does not know a move passes an abort on to the agent, which refuses it after the commit.
The lab's test of a restart in postcopy expected the call to fail, and now expects it to succeed.

**Cost.** Until that move has ended, the caller's other calls on that connection fail, though libvirtd may be back.

**Test.** The `x6_` tests in `crates/proxy`, and `a_guest_outlives_the_proxy_and_either_agent_in_postcopy`.

**Still open.** If the proxy itself dies after the commit, its caller's connection dies with it, and Nova records the source (`wrong-host.py proxy`). Only a supervisor that kept both sockets could hide that.

**Second reader.** A call that libvirtd had left unanswered hung until the close. If that was Nova's Suspend, its monitor could not poll, and would have recorded the source. Such calls now fail at once (`x6_a_call_that_libvirtd_left_unanswered_fails_at_once`).
