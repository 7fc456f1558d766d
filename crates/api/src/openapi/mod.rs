//! Every route of the two APIs, as OpenAPI documents. The schemas are derived from this crate's
//! types.
//!
//! `docs/openapi/` holds copies. After a change, `make openapi` renews them.

mod builder;

use serde_json::Value;

use self::builder::Document;
use crate::agent::{Attempt, Delta, Outgoing, Release, Report, Stamp};
use crate::controller::{
    AddHost, DrainPlan, Host, MigrateVm, ProposedMove, ReleaseVm, StartDrain, StartVm,
};
use crate::events::Event;
use crate::overview::{Overview, Sample};
use crate::rollout::{DryRun, Forecast, Rollout, StartRollout};
use crate::{Console, Migration, RevocationList, Vm, VmSpec};

/// The controller's API.
#[rustfmt::skip]
pub fn controller() -> Value {
    let mut api = Document::new(
        "decant controller",
        "For operators' certificates. Only the leader answers; the others say `not-leader`.",
    );
    api.get("/v1/hosts", "List hosts").lists::<Host>();
    api.get("/v1/hosts/{name}", "Show a host").gives::<Host>();
    api.put("/v1/hosts/{name}", "Add or change a host").takes::<AddHost>().gives::<Host>();
    api.delete("/v1/hosts/{name}", "Forget a host").gives_nothing();
    api.post("/v1/hosts/{name}/cordon", "Close a host to further VMs").gives::<Host>();
    api.post("/v1/hosts/{name}/uncordon", "Open a host and end its drain").gives::<Host>();
    api.post("/v1/hosts/{name}/drain", "Cordon a host and start to empty it").may_take::<StartDrain>().gives::<Host>();
    api.get("/v1/hosts/{name}/drain", "Show what a drain would do").gives::<DrainPlan>();
    api.get("/v1/hosts/{name}/watch", "Watch a host").streams::<Host>();
    api.get("/v1/hosts/{name}/migrations", "List what a host remembers").lists::<Migration>();

    api.get("/v1/vms", "List the copy that counts of each VM").lists::<Vm>();
    api.post("/v1/vms", "Boot a VM").takes::<StartVm>().gives::<Vm>();
    api.delete("/v1/vms/{name}", "Kill every copy of a VM").gives_nothing();
    api.post("/v1/vms/{name}/stop-if-failed", "Clear away a VM only if it is dead").gives_nothing();
    api.get("/v1/vms/{name}/console/{from}", "Read a console from an offset").gives::<Console>();
    api.post("/v1/vms/{name}/migrate", "Move a VM once").takes::<MigrateVm>().gives::<Migration>();
    api.post("/v1/vms/{name}/migrate/dry-run", "Show where it would go")
        .takes::<MigrateVm>().gives::<ProposedMove>();
    api.post("/v1/vms/{name}/release", "Settle a held copy").takes::<ReleaseVm>().gives_nothing();

    api.get("/v1/migrations", "List migrations under way and lately ended").lists::<Migration>();
    api.get("/v1/migrations/{id}", "Show a migration").gives::<Migration>();
    api.get("/v1/migrations/{id}/watch", "Watch a migration").streams::<Migration>();
    api.get("/v1/migrations/{id}/samples", "List the points of its plot").lists::<Sample>();
    api.post("/v1/migrations/{id}/cancel", "Cancel before the commit").gives::<Migration>();
    api.post("/v1/migrations/{id}/postcopy", "End precopy now").gives::<Migration>();

    api.get("/v1/rollout", "Show the latest rollout").gives::<Rollout>();
    api.post("/v1/rollout", "Start a rollout").takes::<StartRollout>().gives::<Rollout>();
    api.get("/v1/rollout/watch", "Watch the latest rollout").streams::<Rollout>();
    api.post("/v1/rollout/dry-run", "Forecast a rollout").takes::<DryRun>().gives::<Forecast>();
    api.post("/v1/rollout/pause", "Pause the rollout").gives::<Rollout>();
    api.post("/v1/rollout/resume", "Resume the rollout").gives::<Rollout>();
    api.post("/v1/rollout/abort", "Abort the rollout").gives::<Rollout>();
    api.post("/v1/rollout/done/{host}", "Say that a host is patched").gives_nothing();

    api.get("/v1/overview", "Show the fleet at a glance").gives::<Overview>();
    api.get("/v1/events", "List the latest events").lists::<Event>();
    api.get("/v1/events/watch", "Watch events, from the oldest that is kept").streams::<Event>();
    api.get("/v1/revocations", "Show the revocation list in force").gives::<RevocationList>();
    api.put("/v1/revocations", "Offer a newer revocation list")
        .takes::<RevocationList>().gives::<RevocationList>();
    api.finish()
}

/// An agent's API.
#[rustfmt::skip]
pub fn agent() -> Value {
    let mut api = Document::new(
        "decant agent",
        "Operators may read; only controllers may command. Every command is safe to repeat.",
    );
    api.get("/v1/report", "Show the whole host").gives::<Report>();
    api.get("/v1/watch", "Watch it, with a line at least once a second").streams::<Report>();
    api.get("/v1/deltas", "Watch it in deltas, the first from an empty report; `paused` VMs show as `running` unless the header `decant-features` lists `paused`").streams::<Delta>();
    api.get("/v1/stamp", "Take a stamp; each watch then gets a later one").gives::<Stamp>();
    api.post("/v1/vms", "Boot a VM").takes::<VmSpec>().gives::<Vm>();
    api.delete("/v1/vms/{name}", "Kill the copy of a VM").gives_nothing();
    api.post("/v1/vms/{name}/release", "Settle a held copy").takes::<Release>().gives_nothing();
    api.get("/v1/vms/{name}/console/{from}", "Read a console from an offset").gives::<Console>();
    api.post("/v1/incoming", "Expect a VM").takes::<Attempt>().gives::<Migration>();
    api.post("/v1/outgoing", "Send a VM").takes::<Outgoing>().gives::<Migration>();
    api.post("/v1/migrations/{id}/cancel", "Cancel before the commit").gives::<Migration>();
    api.post("/v1/migrations/{id}/postcopy", "End precopy now").gives::<Migration>();
    api.get("/v1/revocations", "Show the revocation list in force").gives::<RevocationList>();
    api.put("/v1/revocations", "Offer a newer revocation list")
        .takes::<RevocationList>().gives::<RevocationList>();
    api.finish()
}
