//! Both carriers under the oldest and the newest QEMU and libvirt: Debian 12's 7.2 and 9.0, and testing's.
//!
//! The rows for the source's daemons run with every test, since they lean most on what differs.

use super::*;

fn run_under(suite: &str, test: impl FnOnce(Options) -> Result<()>) {
    in_sandbox(|options| test(Options { debian: vec![suite.into()], ..options }));
}

/// A QEMU before 10.0 aborts if it is to give up disks that it has not taken back.
fn is_saved_again_and_again(options: Options) -> Result<()> {
    let table = Table::start(MigrationEngine::Decant, Victim::Qemu(Destination), options)?;
    let (rig, saved) = (&table.rig, After(Qmp("xen-save-devices-state")));
    let mut guest = Guest::boot(rig, "web".into(), MigrationEngine::Decant)?;
    for _ in 0..2 {
        let survivor = table.trial(guest, (Source, saved, Stage::Uncommitted), &mut 0)?;
        guest = survivor.filter(|it| it.home == "a").context("it did not stay")?;
    }
    rig.virsh("a", "migrate --live --p2p --unsafe web qemu+tcp://b/system")?;
    ensure!(rig.settle("web")? == Some("b"));
    guest.await_tick(rig).and(guest.ticks()).map(drop)
}

macro_rules! rows {
    ($($(#[$attribute:meta])? $name:ident: $victim:expr,)*) => {
        rows!(under_debian_12, "bookworm", $($(#[$attribute])? $name: $victim,)*);
        rows!(under_debian_testing, "forky", $($(#[$attribute])? $name: $victim,)*);
    };
    ($module:ident, $suite:literal, $($(#[$attribute:meta])? $name:ident: $victim:expr,)*) => {
        mod $module {
            use super::*;

            #[test]
            fn failed_moves_leave_a_domain_that_virsh_can_migrate() {
                run_under($suite, is_saved_again_and_again);
            }

            #[test]
            fn local_disks_take_their_checkpoints_along() {
                run_under($suite, mirror::takes_checkpoints_along);
            }

            #[test]
            fn every_kind_of_local_image_arrives_whole() {
                run_under($suite, seed::every_kind_of_image_arrives_whole);
            }

            #[test]
            fn a_paused_domain_moves_twice_by_the_engine() {
                run_under($suite, |it| paused::moves_there_and_back(MigrationEngine::Decant, it));
            }

            #[test]
            fn a_paused_domain_moves_twice_by_qemus_stream() {
                run_under($suite, |it| paused::moves_there_and_back(MigrationEngine::Libvirt, it));
            }

            #[test]
            #[ignore = "`make libvirt-soak` runs it"]
            fn a_paused_domain_outlives_its_sources_agent() {
                run_under($suite, |it| paused::outlives(Victim::Agent(Source), it));
            }

            $(#[test]
            $(#[$attribute])?
            fn $name() {
                run_under($suite, |it| Table::start(MigrationEngine::Decant, $victim, it)?.run());
            })*

            /// QEMU 11 gets its resume blocker only after its stream.
            mod by_qemus_stream {
                use super::*;

                $(#[test]
                $(#[$attribute])?
                fn $name() {
                    let carrier = MigrationEngine::Libvirt;
                    run_under($suite, |it| Table::start(carrier, $victim, it)?.run());
                })*
            }
        }
    };
}

rows! {
    a_domain_outlives_its_sources_agent: Victim::Agent(Source),
    a_domain_outlives_its_sources_libvirtd: Victim::Libvirtd(Source),
    #[ignore = "`make libvirt-soak` runs it"]
    a_domain_outlives_its_destinations_agent: Victim::Agent(Destination),
    #[ignore = "`make libvirt-soak` runs it"]
    a_domain_outlives_its_destinations_libvirtd: Victim::Libvirtd(Destination),
    #[ignore = "`make libvirt-soak` runs it"]
    a_domain_outlives_its_sources_qemu_after_the_commit: Victim::Qemu(Source),
    #[ignore = "`make libvirt-soak` runs it"]
    a_domain_outlives_its_destinations_qemu_until_the_resume: Victim::Qemu(Destination),
    #[ignore = "`make libvirt-soak` runs it"]
    a_domain_outlives_its_guard: Victim::Guard,
}
