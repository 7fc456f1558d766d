# etcd, through its JSON gateway

The design named `etcd-client`. Its build script runs `protoc`, so `cargo build` would fail on any machine without it, even for someone who uses only the embedded store.

| option | |
| --- | --- |
| `etcd-client`, and install `protoc` | A plain `cargo build --release` no longer works on a fresh machine. |
| `tonic` with messages written by hand | Our own copy of part of etcd's schema. |
| **etcd's JSON gateway, with `reqwest`** | Four calls: range, transaction, grant and renew. Works with Debian's 3.4, over mutual TLS too. |

Only the last was built. It has no watch, so a follower looks for a vacancy four times a second, which adds up to 0.25 s to a takeover. Only the leader reads the records, once a term.

Choosing the member ourselves turned out to matter. A call that times out is repeated at the next member, and the first copy may still land later, after a newer write. So the
leader's key holds a count of its writes, and each transaction swaps it for the next. That one comparison refuses a deposed leader, refuses a late copy, and tells a repeat that it has already worked.
