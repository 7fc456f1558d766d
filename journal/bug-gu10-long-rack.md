# GU10. An oversized rack deposed the leader

**Found by** the tester of the guards. A rack of 1.7 MB made a write that etcd refused, and the leader gave up its term. A rack with control characters was printed raw.

**Cause.** Neither the body nor the name had a limit.

**Fix.** An operator's body has [128 KiB, or 1 MiB if it lists hosts](route-limits.md). A rack has 255 bytes and no control character, which is checked as the request is parsed. A stored one is read as it is.

**Test.** `a_rack_has_a_short_printable_name` in `api/src/rack.rs`; `every_route_refuses_a_body_beyond_its_limit` in `http/src/routes/limits.rs`.
