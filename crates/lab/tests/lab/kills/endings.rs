//! Holds the simulator's fake hosts against real ones: each kill must end as `endings.txt` has it.

use super::*;

/// The moments before these are of the set-up.
const FIRST_STEP: usize = 2;

fn compare(carrier: MigrationEngine, victim: Victim) {
    let names = [format!("{carrier:?}"), format!("{victim:?}")];
    let mut rows =
        include_str!("endings.txt").lines().map(|row| Vec::from_iter(row.split_whitespace()));
    let row = rows.find(|row| row.iter().take(2).eq(&names)).expect("it has a row");
    in_sandbox(|options| {
        let (table, mut survivor) = (Table::start(carrier, victim, options)?, None);
        let mut endings = Vec::new();
        for (number, step) in steps(carrier).into_iter().enumerate().skip(FIRST_STEP) {
            let guest = survivor
                .map_or_else(|| Guest::boot(&table.rig, format!("web{number}"), carrier), Ok)?;
            let source = guest.home;
            survivor = table.trial(guest, step, &mut 0).with_context(|| format!("{step:?}"))?;
            endings.push(
                survivor.as_ref().map_or('x', |guest| if guest.home == source { 's' } else { 'd' }),
            );
        }
        let is_listed = endings.iter().zip(&row[2..]).all(|(ending, cell)| cell.contains(*ending));
        ensure!(is_listed, "real hosts end in {endings:?}, and the fake ones in {row:?}");
        Ok(())
    });
}

macro_rules! rows {
    ($($name:ident: $victim:expr,)*) => {
        $(#[test]
        #[ignore = "a busy machine can end a move in other ways; `make compare-kills` runs it"]
        fn $name() {
            compare(CARRIER, $victim);
        })*
    };
    ($module:ident, $carrier:ident) => {
        mod $module {
            use super::*;
            const CARRIER: MigrationEngine = MigrationEngine::$carrier;
            rows! {
                sources_agent: Victim::Agent(Source),
                destinations_agent: Victim::Agent(Destination),
                sources_libvirtd: Victim::Libvirtd(Source),
                destinations_libvirtd: Victim::Libvirtd(Destination),
                sources_qemu: Victim::Qemu(Source),
                destinations_qemu: Victim::Qemu(Destination),
                guard: Victim::Guard,
            }
        }
    };
}

rows!(by_the_engine, Decant);
rows!(by_qemus_stream, Libvirt);
