//! `decant-lab libvirt --moves N`: domains move to and fro, every other time with postcopy forced.

use anyhow::{Result, ensure};
use decant_api::{Phase, Postcopy};

use super::domain::Domain;
use super::guest::Guest;
use super::rig::Rig;
use crate::progress::progress;
use crate::qemu::Report;
use crate::threads::side_by_side;

/// Boots the domains on host `a` before any agent runs, and moves each in turn to the other host.
pub fn to_and_fro(rig: &Rig, domains: Vec<Domain>, moves: u64) -> Report {
    let mut report = Report::default();
    let outcome = move_and_check(rig, domains, moves, &mut report);
    report.conclude(outcome, &rig.testbed)
}

fn move_and_check(rig: &Rig, domains: Vec<Domain>, moves: u64, report: &mut Report) -> Result<()> {
    progress(format_args!("starting {} domains with virsh", domains.len()));
    let mut guests = Guest::boot_all(rig, "a", domains)?;
    rig.testbed.start_agents()?;
    guests.iter_mut().try_for_each(|guest| guest.expect_on("a"))?;

    let count = guests.len() as u64;
    for number in 0..moves {
        let (guest, turn) = (&mut guests[(number % count) as usize], number / count);
        // Forced and unforced moves both go in both directions.
        let postcopy = [Postcopy::Force, Postcopy::Auto][turn.div_ceil(2) as usize % 2];
        let to = other_than(guest.host);
        let id = rig.send(&guest.domain.name, to, postcopy)?;
        let migration = rig.await_end(id)?;
        ensure!(migration.phase == Phase::Completed, "a move failed: {:?}", migration.failure);
        ensure!(
            migration.engine == guest.domain.kind.engine(),
            "it went by {:?}",
            migration.engine
        );
        guest.expect_on(to)?;
        guest.expect_huge_mappings()?;
        report.count(&rig.await_end(id)?);
    }

    // An older QEMU need not take a guest back. libvirt 9.0 cannot be told that the lab's storage is
    // shared, so its own migration gives the disks to root.
    if !rig.has_debian_12() && rig.testbed.options.debian.windows(2).all(|pair| pair[0] == pair[1])
    {
        progress(format_args!("moving each once more, by libvirt's own migration"));
        for guest in &mut guests {
            let to = other_than(guest.host);
            rig.migrate_natively(&guest.domain.name, guest.host, to)?;
            guest.expect_on(to)?;
        }
    }
    side_by_side(guests, Guest::finish)?.into_iter().for_each(|tally| report.add(tally));
    Ok(())
}

fn other_than(host: &str) -> &'static str {
    if host == "a" { "b" } else { "a" }
}
