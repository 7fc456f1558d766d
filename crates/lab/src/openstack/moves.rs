//! `decant-lab openstack --moves N`: a server moves to and fro, every fifth time with postcopy forced.

use std::fmt;

use anyhow::{Context, Result, ensure};
use decant_api::{MigrationEngine, Phase};
use serde::Serialize;

use super::cloud::{Cloud, Mover, POSTCOPY};
use super::server::{Move, Server};
use crate::qemu;
use crate::testbed::Options;

const LINK_GBIT: f64 = 10.0;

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
}

/// Starts a cloud and one server, and moves it between the compute hosts.
pub fn to_and_fro(moves: u64, options: Options) -> Result<Report> {
    let (cloud, mut report) = (Cloud::start(LINK_GBIT, options)?, qemu::Report::default());
    let outcome = move_and_check(&cloud, moves, &mut report);
    Ok(Report {
        moves_by_decant: report.moves,
        moves: report.conclude(outcome, &cloud.rig.testbed),
    })
}

fn move_and_check(cloud: &Cloud, moves: u64, report: &mut qemu::Report) -> Result<()> {
    cloud.configure([Mover::Decant; 2], POSTCOPY)?;
    let mut server = Server::create(cloud, 0, "a")?;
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
        write!(f, "{}; {} moves by decant", self.moves, self.moves_by_decant)
    }
}
