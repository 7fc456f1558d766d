//! A guest's UEFI variables are right from Finish on, with no agent.

use super::*;
use crate::guest_state::{expect_counting, start_counting};

/// The guest notices a loss only if it was paused between two writes, so it is moved several times.
fn assert_variables_need_no_agent_under(suite: &str) {
    in_sandbox(|options| {
        let options = Options { debian: vec![suite.into()], ..options };
        let table = Table::start(MigrationEngine::Libvirt, Victim::Agent(Destination), options)?;
        let rig = &table.rig;
        let file = start_counting(rig, "web", table.carrier, "raw")?;
        for to in ["b", "a", "b"] {
            rig.settle("web")?;
            let held = table.relays[usize::from(to == "b")].hold(After(FINISH));
            std::thread::scope(|scope| {
                scope.spawn(|| table.order("web", to));
                let release = table.await_held(&held, "web")?;
                let killed = table.kill("web", |_| to)?;
                release.send(false)?;
                rig.virsh(to, "resume web")?;
                expect_counting(rig, to, &file)?;
                (killed.heal)()
            })?;
            ensure!(rig.settle("web")? == Some(to), "it was given back");
        }
        Ok(())
    });
}

#[test]
fn a_guest_that_is_resumed_by_hand_has_its_newest_variables_under_debian_12() {
    assert_variables_need_no_agent_under("bookworm");
}

#[test]
fn a_guest_that_is_resumed_by_hand_has_its_newest_variables_under_debian_testing() {
    assert_variables_need_no_agent_under("forky");
}
