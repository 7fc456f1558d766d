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
