//! What agents estimate of their domains, for the planner.

use anyhow::{Context, ensure};
use decant_api::Postcopy;
use decant_lab::libvirt::{MetalDomain, Rig};
use decant_lab::qemu::metal::Work;

use crate::qemu::in_sandbox;

/// Its RAM is anonymous on the first host, and a shared file on the second.
#[test]
fn a_domains_size_and_writes_are_reported_before_and_after_it_moves() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 10.0, options)?;
        let mailbox = match (MetalDomain { name: "sparse", vcpus: 1 }).start(&rig, "a", 512) {
            Err(error) if error.to_string().contains("no KVM") => {
                eprintln!("NOT TESTED: {error}");
                return Ok(());
            }
            started => started?,
        };
        mailbox.set_to(Work::new(128, 32, 0.02))?;
        rig.testbed.start_agents()?;
        let await_estimate = |host: &str| {
            rig.retry("an estimate of the domain", || {
                let history = rig.testbed.log.read();
                let report = history.reports.get(host).context("the agent is silent")?;
                let stats = report.memory_stats.get("sparse").context("there is none")?;
                // The firmware's pages may be sampled too, each for 8 MiB.
                ensure!((120..=160).contains(&(stats.nonzero_bytes >> 20)), "{stats:?}");
                ensure!(stats.dirty_rate > 0, "{stats:?}");
                Ok(())
            })
        };
        await_estimate("a")?;
        rig.settle("sparse")?;
        rig.await_end(rig.send("sparse", "b", Postcopy::Auto)?)?;
        await_estimate("b")
    });
}
