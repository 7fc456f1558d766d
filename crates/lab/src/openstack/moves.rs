//! `decant-lab openstack --moves N`: a server moves to and fro, every fifth time with postcopy forced.
//! Then a server with a local disk moves there and back.

use std::fmt;

use anyhow::{Context, Result, ensure};
use decant_api::{MigrationEngine, Phase};
use serde::Serialize;

use super::cloud::{Cloud, LOCAL_DISKS, Mover, POSTCOPY};
use super::server::{Move, Server};
use crate::qemu;
use crate::testbed::Options;

const LINK_GBIT: f64 = 10.0;

const BLOCK_MOVES: u64 = 2;

/// Keeps a move in its first round while the client starts.
const CRAWL_GBIT: f64 = 0.01;

/// Slow enough for an emulated guest to meet missing pages.
const POSTCOPY_GBIT: f64 = 0.2;

/// How the moves went.
#[derive(Debug, Serialize)]
pub struct Report {
    /// What `decant-lab libvirt` reports too.
    #[serde(flatten)]
    pub moves: qemu::Report,
    /// The moves that decant's engine made. One that libvirt makes instead fails the run.
    pub moves_by_decant: u64,
    /// The moves of a server with a local disk, which come after those, and must be the engine's too.
    pub block_moves_by_decant: u64,
}

/// Starts a cloud and moves its servers between the compute hosts.
pub fn to_and_fro(moves: u64, options: Options) -> Result<Report> {
    let (cloud, mut report) = (Cloud::start(LINK_GBIT, options)?, qemu::Report::default());
    let mut of_blocks = qemu::Report::default();
    let outcome = move_and_check(&cloud, (0, POSTCOPY), moves, &mut report)
        .and_then(|()| cloud.delete_servers())
        .and_then(|()| {
            let settings = format!("{POSTCOPY}\n{LOCAL_DISKS}");
            move_and_check(&cloud, (1, &settings), BLOCK_MOVES, &mut of_blocks)
        });
    let block_moves_by_decant = of_blocks.moves;
    let of_blocks = of_blocks.conclude(Ok(()), &cloud.rig.testbed);
    let outcome = outcome.and_then(|()| {
        ensure!(of_blocks.ok, "with a local disk: {of_blocks}");
        Ok(())
    });
    Ok(Report {
        moves_by_decant: report.moves,
        block_moves_by_decant,
        moves: report.conclude(outcome, &cloud.rig.testbed),
    })
}

fn move_and_check(
    cloud: &Cloud,
    (number, settings): (u8, &str),
    moves: u64,
    report: &mut qemu::Report,
) -> Result<()> {
    cloud.configure([Mover::Decant; 2], settings)?;
    let mut server = Server::create(cloud, number, "a")?;
    for number in 0..moves {
        let it = if number % 5 == 1 { force(cloud, &server)? } else { server.migrate()? };
        it.expect_end("completed")?;
        server.expect_on(it.to)?;
        let migration =
            it.by_decant().with_context(|| format!("libvirt made a move: {}", it.last_words()))?;
        let verdict = (migration.engine, migration.phase);
        ensure!(verdict == (MigrationEngine::Decant, Phase::Completed), "decant has {migration:?}");
        // The controller only watches, and joins the destination's figures to the source's.
        report.count(&cloud.rig.await_end(migration.id)?);
    }
    report.add(server.finish()?);
    Ok(())
}

fn force<'a>(cloud: &Cloud, server: &Server<'a>) -> Result<Move<'a>> {
    let slow = |gbit| cloud.node(server.host).host.with_link(|link| link.slow(None, gbit));
    let (end_postcopy, end_crawl) = (slow(POSTCOPY_GBIT)?, slow(CRAWL_GBIT)?);
    let it = server.migrate()?;
    it.await_progress()?;
    it.order("force complete")?;
    end_crawl()?;
    it.await_end()?;
    end_postcopy().map(|()| it)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { moves, moves_by_decant, block_moves_by_decant: more } = self;
        write!(f, "{moves}; {moves_by_decant} moves by decant, and {more} more with a local disk")
    }
}
