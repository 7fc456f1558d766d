# One table of routes, and the field's words outside the engine

## Routes

**The problem.** Each of 51 routes was written three times: in a router, in a client and in the OpenAPI list. A lab test kept the router and the list together,
and nothing but use checked the client.

| option | for | against |
| --- | --- | --- |
| `utoipa-axum` | A library. | Not built. It leaves the client's copy, and an attribute on each handler is longer than the line that it replaces. |
| A typed constant for each route, and one generic `call` | No macro. | Not built. Every caller changes, and `call(HOST, name, &())` reads worse than `host(name)`. |
| **A table, from which a macro makes the router's constants, the clients' methods and the document** | Chosen. 142 lines fewer, callers stay as they are, and a path's parameters are checked by `format!` at compile time. | A macro of 45 lines. The table had to move from `api` to `http`, beside the client. |

`docs/openapi` came out byte for byte the same. The compiler does not check that a handler's types are those of its row; the lab's OpenAPI test still does.

## Names

Older journal files keep the words of their time.

| was | is |
| --- | --- |
| roll, enrol, strike off | registry, register, deregister |
| `Setbacks`, forgive | `Backoff`, reset |
| `Chronicle`, `News`, insight | `EventRecorder`, `EventKind`, status |
| rehearsal | simulator (`FleetSimulator`) |
| vetting | validation |
| `Tenure`, lonely, outranked | `Leadership`, isolated, stale term |
| witnesses (of a save) | revision replicas |
| the controller's `Link`, `Silence` | `AgentConnection`, `Unreachable` |
| `Turn` (in a rollout), `Turns` (in the agent) | `RolloutStep`, `VmLocks` |
| `Tenant`, `Home`, the agent's `Stage` | `VmRuntime`, `VmDir`, `CopyState` |
| lobby, `Flaw` | `PendingHandshakes`, `CertError` |
| `Gate`, the API's `Refusal` | `FenceGate`, `ErrorResponse` |

Two renamed fields are stored, and keep their keys by `serde(rename)`: `stage` and `turn`. The second is an `Option`, so a wrong key would have loaded without an error,
and a host that was being patched would have been back in service. Each key now has a test.

## Upkeep

cargo-deny takes 100 CPU-seconds to build unoptimised (37 s on six cores) and 2 s to run, so `make test` includes it. It found no licence that we cannot ship under,
and five crates in several versions, each held by a dependency. rustdoc found 10 bad links. `make check` leaves out the model check (20 s) and the API's flood tests (18 s).

## Public names

**The problem.** The API said `goals`, `figures`, `fate` and `pause_us`, and "downtime" was in the repository twice. But a patch night runs two releases side by side,
old peers refuse unknown keys in requests and require `fences` in answers, and the agents' records and the controller's store embedded the API's types.

| option | for | against |
| --- | --- | --- |
| Rename in Rust only, by `serde(rename)` | No risk. | Operators and OpenAPI keep the old words. |
| Write both spellings | No negotiation. | Old peers have `deny_unknown_fields` on parameters, so they refuse it. |
| New names for a client that sends a header | One set of paths. | Release c4d8218 sends no header, and neither does `curl`, so people would get the old names. |
| `/v2`, with clients that fall back to `/v1` on a 404 | Our own traffic has the new names. | A state in each client, and a path that only a mixed fleet takes. |
| **`/v2` for people, `/v1` translated from it, and our own clients always on `/v1`** | Chosen. No negotiation. Every test of a fleet exercises what an old peer sees, and operators' scripts go on working. | Each `/v1` answer is parsed and written once more, and the audit trail shows the old names. The cost was not measured. |

None of the others was built. The translation is one table of keys (`api/src/v1.rs`), and does not enter a VMM's settings or a map by VM name.

Stored values have a format of their own (`api/src/stored.rs`), with the old keys, so a rollback can read them too. It is written as serde remote derives and not as
a second set of types: there is no conversion code, and a field that the API gains does not compile until it has a place on disk.

**Checked:** tests hold JSON in the shape that c4d8218 writes. One forced postcopy was drained with each of the source, the destination and the controller
in turn from c4d8218 and from a9b7608: six runs, no wrong page. In eight more, the source's or the destination's agent was killed in postcopy and came back as another
release (each old one to the new, and back), and each move finished from the other release's records.

**What went wrong.** The first translation of paths turned `/v2/watermark` into `/v2/stamp`. Six mixed runs passed all the same, so such a run does not cover every route.
A unit test of the paths and a test of the controller caught it, and the six runs above were made after the fix.

Inside, `owed` became `pending`, `Claims` `PageVersions`, a *verdict* a *clean list*, a *survey* a *peek*, and `Outlook` `PrecopyStats`. In the planner `Rooms` became `CapacityTable`,
a *booking* a *reservation*, `Traveller` `VmToPlace`, and `Motion` `Mobility`.

About 1,200 comments were rewritten to name their subject and the kernel call. At least four of the new ones were wrong, because they were written from the old comment and not from the code
(one named `fallocate` for `MADV_POPULATE_WRITE`). A riddle cannot be mended without reading what it describes.
