//! `decant-lab openstack drains`: one command drains a compute host, and another rolls through both.
//! The controller is killed in the middle of each. Then Nova's scheduler refuses a drain, and last a host
//! is drained under suspended servers.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use decant_api::controller::Drain;
use decant_api::{MigrationEngine, Phase};
use serde_json::Value;

use super::cloud::{Cloud, Mover, POSTCOPY};
use super::node::{COMPUTES, CONTROLLER_ADDRESS};
use super::server::Server;
use crate::libvirt::side_by_side;
use crate::progress::progress;
use crate::qemu::Report;
use crate::sandbox::DIRECTORY;
use crate::testbed::Options;

const LINK_GBIT: f64 = 10.0;

/// Starts a cloud with two servers, and has decant's controller empty its hosts.
pub fn run(options: Options) -> Result<Report> {
    let (cloud, mut report) = (Cloud::start(LINK_GBIT, options)?, Report::default());
    let outcome = drain_and_roll(&cloud, &mut report);
    Ok(report.conclude(outcome, &cloud.rig.testbed))
}

fn drain_and_roll(cloud: &Cloud, report: &mut Report) -> Result<()> {
    cloud.configure([Mover::Decant; 2], POSTCOPY)?;
    configure_controller(cloud)?;
    let mut servers = side_by_side([0, 1], |number| Server::create(cloud, number, "a"))?;
    drain(cloud, &mut servers)?;
    let moves = servers.len() + roll(cloud, &mut servers)?;

    let by_nova = migrations(cloud)?;
    let is_right = by_nova.len() == moves && by_nova.iter().all(|it| it["status"] == "completed");
    ensure!(is_right, "{moves} moves were needed, and Nova has {by_nova:?}");
    let mut by_decant = std::collections::BTreeSet::new();
    for report in cloud.rig.testbed.log.read().reports.values() {
        by_decant.extend(report.migrations.iter().map(|it| it.id));
    }
    ensure!(by_decant.len() == moves, "decant made {} of {moves} moves", by_decant.len());
    for id in by_decant {
        let it = cloud.rig.await_end(id)?;
        ensure!((it.engine, it.phase) == (MigrationEngine::Decant, Phase::Completed), "{it:?}");
        report.count(&it);
    }
    refuse(cloud, &mut servers)?;
    let home = servers[0].host;
    let names = Vec::from_iter(servers.iter().map(|it| (it.id.clone(), it.domain.clone())));
    servers.into_iter().try_for_each(|server| server.finish().map(|tally| report.add(tally)))?;
    leave_suspended(cloud, home, &names)
}

/// `servers` has the ID and the domain of each server on the host `home`.
fn leave_suspended(cloud: &Cloud, home: &str, servers: &[(String, String)]) -> Result<()> {
    let ids = Vec::from_iter(servers.iter().map(|(id, _)| id.as_str()));
    let order = |verb: &str, status: &str| {
        cloud.openstack(&format!("server {verb} {}", ids.join(" ")))?;
        ids.iter().try_for_each(|id| {
            cloud.retry(&format!("{id} to be {status}"), || {
                let server = cloud.nova(&format!("servers/{id}"))?["server"].take();
                let is_idle = server["OS-EXT-STS:task_state"].is_null();
                ensure!(server["status"] == status && is_idle, "{server}");
                Ok(())
            })
        })
    };
    order("suspend", "SUSPENDED").and_then(|()| order("lock", "SUSPENDED"))?;
    let (is_drained, output) = try_decant(cloud, &format!("host drain {home}"))?;
    progress(&output);
    ensure!(!is_drained && output.contains("--reason decant"), "the drain says {output}");
    decant(cloud, &format!("host uncordon {home}"))?;

    // Nova ignores a second lock from the server's own project.
    order("unlock", "SUSPENDED").and_then(|()| order("lock --reason decant", "SUSPENDED"))?;
    progress(decant(cloud, &format!("host drain {home} --dry-run"))?);
    progress(decant(cloud, &format!("host drain {home} --wait-blocked --timeout 2m"))?);
    decant(cloud, &format!("host uncordon {home}"))?;
    cloud.await_computes()?;
    order("unlock", "SUSPENDED").and_then(|()| order("resume", "ACTIVE"))?;
    servers.iter().try_for_each(|(_, domain)| {
        let state = cloud.rig.virsh(home, &format!("domstate --reason {domain}"))?;
        ensure!(state.contains("restored"), "{domain} is {state}");
        Ok(())
    })
}

fn drain(cloud: &Cloud, servers: &mut [Server]) -> Result<()> {
    let (_, plan) = try_decant(cloud, "host drain a --dry-run")?;
    progress(&plan);
    ensure!(servers.iter().all(|it| plan.contains(&it.domain)), "the dry run says {plan}");
    ensure!(migrations(cloud)?.is_empty(), "the dry run moved a server");
    expect_service(cloud, "a", "enabled")?;

    side_by_side([true, false], |is_operator| match is_operator {
        true => try_decant(cloud, "host drain a").map(|(_, output)| progress(output)),
        false => kill_controller_after_move(cloud, 0),
    })?;
    // The command has ended with its controller, and the drain must go on by itself.
    cloud.retry("the host to be drained", || {
        let host = cloud.rig.testbed.insist(async |api| api.host("a").await)?;
        ensure!(host.drain == Some(Drain::Drained), "{host:?}");
        Ok(())
    })?;
    expect_drained(cloud, "a", servers)?;
    progress(decant(cloud, "host list")?);
    decant(cloud, "host uncordon a")?;
    cloud.await_computes()
}

/// Returns how many moves it needed.
fn roll(cloud: &Cloud, servers: &mut [Server]) -> Result<usize> {
    let (earlier, mut moves) = (migrations(cloud)?.len(), 0);
    progress(try_decant(cloud, "rollout start a b --no-reboot --dry-run")?.1);
    decant(cloud, "rollout start a b --no-reboot --no-doctor --no-wait")?;
    let mut due = COMPUTES.to_vec();
    while !due.is_empty() {
        // The empty host goes first, so the servers move in the last turn.
        if due.len() == 1 {
            kill_controller_after_move(cloud, earlier)?;
        }
        let host = cloud.retry("a host to be handed over", || {
            let found = due.iter().find(|it| patch_file(it).exists()).copied();
            found.with_context(|| decant(cloud, "rollout status").unwrap_or_default())
        })?;
        moves += servers.iter().filter(|it| it.host == host).count();
        expect_drained(cloud, host, servers)?;
        progress(format_args!("host {host} was handed over, empty and disabled"));
        fs::remove_file(patch_file(host))?;
        due.retain(|it| *it != host);
    }
    cloud.retry("the rollout to finish", || {
        let status = decant(cloud, "rollout status")?;
        ensure!(status.contains("finished"), "{status}");
        Ok(())
    })?;
    cloud.await_computes().map(|()| moves)
}

/// Leaves Nova no vCPUs to give, which decant's planner cannot see.
fn refuse(cloud: &Cloud, servers: &mut [Server]) -> Result<()> {
    let home = servers[0].host;
    let other = COMPUTES[usize::from(home == COMPUTES[0])];
    cloud.node(other).append("nova/migration.conf", "cpu_allocation_ratio = 0.001\n")?;
    cloud.restart_compute(other)?;
    let (is_drained, output) = try_decant(cloud, &format!("host drain {home}"))?;
    progress(&output);
    ensure!(!is_drained && output.contains("its scheduler refuses"), "the drain says {output}");
    decant(cloud, &format!("host uncordon {home}"))?;
    cloud.await_computes()?;
    servers.iter_mut().try_for_each(|server| server.expect_on(home))
}

/// Nova's records must be right as soon as decant calls the host drained.
fn expect_drained(cloud: &Cloud, host: &str, servers: &mut [Server]) -> Result<()> {
    let other = COMPUTES[usize::from(host == COMPUTES[0])];
    let all = migrations(cloud)?;
    ensure!(all.iter().all(|it| it["status"] == "completed"), "Nova has {all:?}");
    expect_service(cloud, host, "disabled")?;
    for server in &*servers {
        let record = server.record()?;
        ensure!(record.host == other && record.task.is_none(), "Nova has {record:?}");
    }
    servers.iter_mut().try_for_each(|server| server.expect_on(other))
}

fn expect_service(cloud: &Cloud, host: &str, status: &str) -> Result<()> {
    let answer = cloud.nova(&format!("os-services?binary=nova-compute&host={host}"))?;
    ensure!(answer["services"][0]["status"] == status, "{host} is not {status}: {answer}");
    Ok(())
}

/// Kills the controller once Nova has more than so many migrations, and starts it again.
fn kill_controller_after_move(cloud: &Cloud, earlier: usize) -> Result<()> {
    cloud.retry("Nova to be asked for a move", || {
        ensure!(migrations(cloud)?.len() > earlier, "{}", decant(cloud, "host list")?);
        Ok(())
    })?;
    progress("killing the controller");
    restart_controller(cloud)
}

fn restart_controller(cloud: &Cloud) -> Result<()> {
    cloud.rig.testbed.control.kill_controllers()?;
    cloud.rig.testbed.control.start_controllers()
}

/// Gives the controller the `openstack` client's credentials, and a hook that runs until its host's
/// [`patch_file`] is removed.
fn configure_controller(cloud: &Cloud) -> Result<()> {
    let [clouds, file] =
        ["clouds.yaml", "controller0.toml"].map(|it| Path::new(DIRECTORY).join(it));
    let address = CONTROLLER_ADDRESS.to_string();
    fs::write(&clouds, include_str!("etc/clouds.yaml").replace("controller", &address))?;
    let patch = patch_file("$DECANT_HOST").display().to_string();
    let hook = format!("touch {patch}; while [ -e {patch} ]; do sleep 0.2; done");
    let mut config: toml::Table = fs::read_to_string(&file)?.parse()?;
    config.insert("patch_hook".into(), vec!["sh", "-c", &hook].into());
    config.extend(toml::toml! { openstack.clouds_file = (clouds.display().to_string()) });
    fs::write(file, config.to_string())?;
    restart_controller(cloud)
}

fn patch_file(host: &str) -> PathBuf {
    Path::new(DIRECTORY).join(format!("patching-{host}"))
}

fn migrations(cloud: &Cloud) -> Result<Vec<Value>> {
    Ok(serde_json::from_value(cloud.nova("os-migrations")?["migrations"].take())?)
}

fn decant(cloud: &Cloud, arguments: &str) -> Result<String> {
    let (has_succeeded, output) = try_decant(cloud, arguments)?;
    ensure!(has_succeeded, "`decant {arguments}` failed: {output}");
    Ok(output)
}

fn try_decant(cloud: &Cloud, arguments: &str) -> Result<(bool, String)> {
    let output = cloud.rig.testbed.cli()?.args(arguments.split(' ')).output()?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into();
    Ok((output.status.success(), text))
}
