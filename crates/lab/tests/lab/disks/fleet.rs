//! Local disks as the controller sees them: a rollout that was prepared, and the cleaning after it.

use anyhow::{Context, Result, ensure};
use decant_api::Phase;
use decant_api::cleaning::{Cleaned, CleaningOutcome};
use decant_api::preparation::{Preparation, PreparationState, SeedStage};
use decant_api::rollout::{Stage, State};
use decant_lab::history::Harm;
use decant_lab::libvirt::Rig;
use decant_lab::testbed::Libvirtd;
use serde::de::DeserializeOwned;

use super::{BY_STREAM, Hosts, LOCAL, MIB};
use crate::qemu::in_sandbox;

const DATA_MIB: u64 = 48;

impl Hosts {
    /// Runs the real command, which must succeed, and gives its JSON.
    fn command<T: DeserializeOwned>(&self, arguments: &str) -> Result<T> {
        let output = self.0.testbed.cli()?.arg("--json").args(arguments.split(' ')).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`decant {arguments}`: {said}");
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// Starts a domain of 64 MiB on a raw disk, and keeps a copy of that on the shared storage.
    fn boot_on(&self, host: &str, name: &str) -> Result<()> {
        let xml = format!(
            "<domain type='qemu'><name>{name}</name><memory unit='MiB'>64</memory>
               <os><type machine='pc-q35-10.0'>hvm</type></os>
               <devices><disk type='file'>
                 <driver type='raw'/><source file='{LOCAL}/{name}'/><target dev='vda' bus='virtio'/>
               </disk></devices>
             </domain>"
        );
        let script = format!(
            "mkdir -p {LOCAL}; head -c {DATA_MIB}M /dev/urandom | tee {} >{LOCAL}/{name}
             echo \"{xml}\" >/run/{name}.xml; virsh define /run/{name}.xml; virsh start {name}",
            original(name)
        );
        self.0.script(host, &script).map(drop)
    }

    /// What `host clean` says of the one file that `a` has set aside: nothing if it goes, or else the cause.
    fn clean_a(&self, flags: &str) -> Result<Option<String>> {
        let files: Vec<Cleaned> = self.command(format!("host clean a {flags}").trim_end())?;
        match &files[..] {
            [Cleaned { outcome: CleaningOutcome::Removed, .. }] => Ok(None),
            [Cleaned { outcome: CleaningOutcome::Kept { why }, .. }] => Ok(Some(why.clone())),
            _ => anyhow::bail!("{files:?}"),
        }
    }

    /// Waits until a dry run gives this verdict. Unless that is to remove the file, it then cleans for real.
    fn expect_verdict(&self, words: Option<&str>) -> Result<()> {
        let check = |flags| {
            let why = self.clean_a(flags)?;
            let is_it = why.as_ref().zip(words).map(|(why, words)| why.contains(words));
            ensure!(
                is_it.unwrap_or(why.is_none() && words.is_none()),
                "{why:?}, and not {words:?}"
            );
            Ok(())
        };
        // A report of a state that has passed may come between the two. A removal fails every later try.
        self.0.retry("the verdict", || {
            check("--dry-run")?;
            words.map_or(Ok(()), |_| check(""))
        })?;
        self.set_aside("a", 1).map(drop)
    }
}

fn original(name: &str) -> String {
    Libvirtd::shared_directory().join(name).display().to_string()
}

/// Each host has room for one more domain, so the first host's two must move twice.
#[test]
fn a_prepared_rollout_sends_each_domain_to_its_seed_and_can_be_cleaned_up_after() {
    in_sandbox(|options| {
        let settings = toml::toml!(seed_min_mib = 16);
        let hosts = Hosts(Rig::start_sized(3, 200, 10.0, options, |table| table.extend(settings))?);
        let (rig, testbed) = (&hosts.0, &hosts.0.testbed);
        let names = ["a1", "a2", "b1", "b2", "c1", "c2"];
        names.iter().try_for_each(|name| hosts.boot_on(&name[..1], name))?;
        testbed.start_agents()?;
        names.iter().try_for_each(|name| hosts.expect_on(name, &name[..1]))?;

        let prepared: Preparation = hosts.command("rollout start --prepare --timeout 5m")?;
        ensure!((prepared.counts.fresh, prepared.later_moves) == (6, 2), "{prepared:?}");
        ensure!(testbed.insist(async |api| api.migrations().await)?.is_empty());
        testbed.control.kill_controllers()?;
        testbed.control.start_controllers()?;

        testbed.insist(async |api| api.preparation().await)?;
        hosts.command::<serde_json::Value>("rollout start --no-doctor --no-wait")?;
        let mut moves = std::collections::BTreeMap::new();
        for _ in rig.hosts() {
            let host = rig.retry("a handover", || {
                let rollout = testbed.insist(async |api| api.rollout().await)?;
                let host = rollout.hosts.iter().find(|host| host.stage == Stage::Patching);
                Ok(host.with_context(|| format!("{rollout:?}"))?.name.clone())
            })?;
            let ended = testbed.insist(async |api| api.migrations().await)?;
            ended.into_iter().for_each(|it| _ = moves.entry(it.id).or_insert(it));
            (testbed.host(&host).power_off(Harm::Crashed, None)?.heal)()?;
            // A real patch takes long enough for the seeds of the second moves.
            rig.retry("every seed to be fresh", || {
                let now = testbed.insist(async |api| api.preparation().await)?;
                let is_ready = |seed: &decant_api::preparation::PlannedSeed| {
                    seed.stage == SeedStage::Fresh || seed.destination == host
                };
                ensure!(now.seeds.iter().all(is_ready), "{now:?}");
                Ok(())
            })?;
            testbed.insist(async |api| api.patch_done(&host).await)?;
        }
        rig.retry("the end", || {
            let (rollout, preparation) =
                testbed.insist(async |api| Ok((api.rollout().await?, api.preparation().await?)))?;
            let ends = (rollout.state, preparation.state);
            ensure!(ends == (State::Finished, PreparationState::Used), "{ends:?}");
            Ok(())
        })?;
        ensure!(
            moves.len() == 8 && moves.values().all(|it| it.phase == Phase::Completed),
            "{moves:?}"
        );
        for seed in &prepared.seeds {
            let mut own =
                moves.values().filter(|it| (&it.vm, &it.source) == (&seed.vm, &seed.source));
            let first = own.next().context("it has not moved")?;
            let is_seeded = first.stats.sent_bytes < DATA_MIB * MIB / 10;
            ensure!(first.destination == seed.destination && is_seeded, "{seed:?} {first:?}");
        }

        rig.retry("the old disks to be outgrown", || {
            let files: Vec<Cleaned> = hosts.command("host clean --all")?;
            let left =
                rig.hosts().iter().map(|host| hosts.files(host)).collect::<Result<Vec<_>>>()?;
            ensure!(left.concat().len() == names.len(), "{left:?} {files:?}");
            Ok(())
        })?;
        names.iter().try_for_each(|name| {
            let host = rig.settle(name)?.context("it is lost")?;
            rig.run(host, &format!("cmp {LOCAL}/{name} {}", original(name))).map(drop)
        })
    });
}

#[test]
fn a_domain_that_crashes_on_a_patched_host_pauses_the_rollout() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let (rig, testbed) = (&hosts.0, &hosts.0.testbed);
        ["web", "db"].iter().try_for_each(|name| hosts.boot(name, 1))?;
        hosts.start_agents(&["web", "db"])?;
        hosts.command::<serde_json::Value>("rollout start --no-doctor --no-reboot --no-wait")?;
        let await_failures = |stage, count| {
            rig.retry("the rollout", || {
                let rollout = testbed.insist(async |api| api.rollout().await)?;
                let is_paused = matches!(rollout.state, State::Paused { .. });
                let is_there =
                    rollout.hosts.iter().map(|host| decant_api::word(&host.stage)).eq(stage);
                ensure!(
                    is_there && (rollout.failures, is_paused) == (count, count > 0),
                    "{rollout:?}"
                );
                Ok(())
            })
        };
        await_failures(["waiting", "patching"], 0)?;
        testbed.insist(async |api| api.patch_done("b").await)?;
        await_failures(["patching", "patched"], 0)?;
        ["web", "db"].iter().try_for_each(|name| hosts.expect_on(name, "b"))?;
        rig.virsh("b", "destroy db")?;
        rig.run("b", &format!("kill -9 {}", rig.pid("b", "web")?))?;
        await_failures(["patching", "patched"], 1)
    });
}

#[test]
fn an_old_disk_is_removed_only_while_its_guest_runs_on_what_came_of_it() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        let (rig, disk) = (&hosts.0, format!("{LOCAL}/web"));
        hosts.boot("web", 1)?;
        hosts.start_agents(&["web"])?;
        hosts.migrate("web", "b")?;
        let old = hosts.set_aside("a", 1)?.remove(0);
        hosts.expect_verdict(None)?;
        ensure!(hosts.clean_a("--older-than 1h")?.is_some_and(|why| why.contains("too lately")));

        let silent = rig.testbed.host("b").kill_agent()?;
        hosts.expect_verdict(Some("cannot vouch"))?;
        (silent.heal)()?;
        rig.script("b", &format!("mv {disk} {disk}.own; touch {disk}"))?;
        hosts.expect_verdict(Some("may be the newest copy"))?;
        rig.script("b", &format!("mv {disk}.own {disk}"))?;
        hosts.expect_verdict(None)?;

        rig.virsh("b", "snapshot-create-as web then")?;
        hosts.expect_verdict(None)?;
        rig.virsh("b", "snapshot-revert web then")?;
        hosts.expect_verdict(Some("may be the newest copy"))?;
        rig.virsh("b", "destroy web")?;
        hosts.expect_verdict(Some("may be its only copy"))?;

        hosts.boot_with("rescue", &old, "", "")?;
        hosts.expect_verdict(Some("`rescue` names it"))?;
        rig.script(
            "a",
            &format!("virsh destroy rescue; virsh undefine rescue; qemu-io -c 'write 0 4k' {old}"),
        )?;
        hosts.expect_verdict(Some("has been written to"))
    });
}

/// As when a disk is unplugged, restored and plugged in again. Its QEMU, its path and its file stay the same.
#[test]
fn an_old_disk_is_kept_if_the_guests_qemu_has_let_go_of_its_disk_meanwhile() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.boot("web", 1)?;
        hosts.start_agents(&["web"])?;
        hosts.migrate("web", "b")?;
        hosts.set_aside("a", 1)?;
        hosts.expect_verdict(None)?;

        let copy = "virsh blockcopy web vda --format qcow2 --transient-job --pivot --wait";
        let away_and_back =
            format!("{copy} {LOCAL}/away; {copy} {LOCAL}/web --reuse-external; rm {LOCAL}/away");
        hosts.0.script("b", &away_and_back)?;
        hosts.expect_verdict(Some("may be the newest copy"))
    });
}

#[test]
fn the_disk_that_qemus_stream_has_left_is_removed_after_both_hosts_have_restarted() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.make_disk("web", 1)?;
        hosts.boot_with("web", &format!("{LOCAL}/web"), BY_STREAM, "")?;
        hosts.start_agents(&["web"])?;
        hosts.migrate("web", "b")?;
        hosts.set_aside("a", 1)?;
        hosts.expect_verdict(None)?;
        (hosts.0.testbed.host("a").power_off(Harm::Crashed, None)?.heal)()?;
        (hosts.0.testbed.host("b").kill_agent()?.heal)()?;
        hosts.expect_verdict(None)?;
        ensure!(hosts.clean_a("")?.is_none());
        ensure!(hosts.files("a")?.is_empty() && hosts.files("b")? == ["web"]);
        ensure!(hosts.command::<Vec<Cleaned>>("host clean a")?.is_empty());
        Ok(())
    });
}
