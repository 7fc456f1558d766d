//! Rollouts that nobody watches, on real agents: canaries, checks, installs and windows.

use std::fs;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use decant_api::rollout::{Member, Rollout, Stage, State};
use decant_lab::history::Harm;
use decant_lab::libvirt::{Domain, Guest, Kind, Rig};
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::{Options, Store, Testbed};

use crate::qemu::in_sandbox;
use crate::support::{BUSY, eventually, fleet, text, two_hosts};

fn hook(script: &str) -> Vec<String> {
    ["sh", "-ec", &format!("cd {DIRECTORY}; {script}")].map(String::from).into()
}

fn read(file: &str) -> String {
    fs::read_to_string(format!("{DIRECTORY}/{file}")).unwrap_or_default()
}

fn decant(testbed: &Testbed, arguments: &str) -> Result<String> {
    let output = testbed.cli()?.args(arguments.split_whitespace()).output()?;
    ensure!(output.status.success(), "{}", text(&output));
    println!("$ decant {arguments}\n{}", text(&output));
    Ok(text(&output))
}

fn rollout(testbed: &Testbed) -> Rollout {
    testbed.insist(async |api| api.rollout().await).unwrap()
}

fn await_host(testbed: &Testbed, what: &str, is_so: impl Fn(&Member) -> bool) -> Member {
    let mut found = None;
    eventually(what, || {
        found = rollout(testbed).hosts.into_iter().find(&is_so);
        found.is_some()
    });
    found.unwrap()
}

fn await_handover(testbed: &Testbed) -> String {
    await_host(testbed, "a handover", |it| it.stage == Stage::Patching).name
}

fn reboot(testbed: &Testbed, host: &str) -> Result<()> {
    (testbed.host(host).power_off(Harm::SwitchedOff, None)?.heal)()?;
    decant(testbed, &format!("rollout done {host}")).map(drop)
}

fn kill_leader(testbed: &Testbed) -> Result<()> {
    testbed.control.controllers[testbed.leader()?].kill().map(drop)
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[test]
fn a_patch_that_breaks_the_bridge_stops_at_the_canary_though_the_leader_dies_in_its_check() {
    in_sandbox(|options| {
        let check_hook = hook(
            "echo $DECANT_HOST >>checks; until [ -e go ]; do sleep 0.1; done
             nsenter --net=$(cat netns-$DECANT_HOST) ip link show uplink | grep -q 'master guests' ||
                 { echo the bridge has no uplink >&2; exit 1; }",
        );
        let domains = Vec::from_iter(Domain::series(&[Kind::Plain], 256, 1).take(2));
        let rig = Rig::start(2, 5.0, Options { store: Store::Etcd, check_hook, ..options })?;
        let (testbed, mut guests) = (&*rig.testbed, Vec::new());
        for (host, domain) in rig.hosts().iter().zip(domains) {
            fs::write(format!("{DIRECTORY}/netns-{host}"), testbed.host(host).namespace())?;
            guests.push(Guest::boot(&rig, host, domain)?);
        }
        testbed.start_agents()?;
        decant(
            testbed,
            "rollout start --canaries 1 --min-ready 3s --check-timeout 3s --max-failures 9 --no-wait",
        )?;
        let canary = await_handover(testbed);
        rig.script(&canary, "ip link set uplink nomaster")?;
        reboot(testbed, &canary)?;
        eventually("the check", || read("checks").lines().count() == 1);
        kill_leader(testbed)?;
        eventually("the next leader's check", || read("checks").lines().count() == 2);
        fs::write(format!("{DIRECTORY}/go"), "")?;
        await_host(testbed, "the failure", |it| matches!(it.stage, Stage::Failed { .. }));

        let status = decant(testbed, "rollout status")?;
        assert!(status.contains(
            "paused (there was a failure in the canary wave): 0 of 2 hosts patched, 0 out, 1 failed"
        ));
        assert!(status.contains("(the bridge has no uplink)"));
        let host = testbed.insist(async |api| api.host(&canary).await)?;
        assert_eq!((host.cordoned, host.vms), (true, 0));
        let moves = testbed.insist(async |api| api.migrations().await)?;
        assert!(moves.iter().all(|it| it.destination != canary), "{moves:?}");
        for mut guest in guests {
            guest.expect_on(if canary == "a" { "b" } else { "a" })?;
            guest.finish()?;
        }
        Ok(())
    });
}

#[test]
fn a_canary_is_judged_under_a_guest_and_its_crash_costs_no_other() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 5.0, options)?;
        let (testbed, mut guests) = (&*rig.testbed, Vec::new());
        for (host, domain) in rig.hosts().iter().zip(Domain::series(&[Kind::Plain], 256, 1)) {
            guests.push(Guest::boot(&rig, host, domain)?);
        }
        testbed.start_agents()?;
        decant(testbed, "rollout start --canaries 1 --min-ready 1h --no-wait")?;
        let canary = await_handover(testbed);
        reboot(testbed, &canary)?;
        await_host(testbed, "its guest", |it| {
            it.waits_for.as_ref().is_some_and(|why| why.contains("under a few guests"))
        });
        let other = if canary == "a" { "b" } else { "a" };
        let vms_on_other = || testbed.insist(async |api| api.host(other).await).unwrap().vms;
        eventually("the end of its move", || vms_on_other() == 1);
        (testbed.host(&canary).power_off(Harm::SwitchedOff, None)?.heal)()?;
        let failed =
            await_host(testbed, "the failure", |it| matches!(it.stage, Stage::Failed { .. }));
        assert_eq!(failed.turn.vms_at_failure.len(), 1);
        let Rollout { state, hosts, .. } = rollout(testbed);
        assert!(matches!(state, State::Paused { .. }));
        assert!(hosts.iter().all(|host| host.name == canary || host.turn.out_ms.is_none()));
        assert_eq!(vms_on_other(), 1);
        Ok(())
    });
}

#[test]
fn a_host_whose_storage_is_gone_after_its_patch_fails_the_doctor_by_default() {
    in_sandbox(|options| {
        let storage = format!("{DIRECTORY}/storage");
        fs::create_dir_all(&storage)?;
        let directories = toml::toml!(directories = [(storage.clone())]);
        let rig = Rig::start_with(1, 5.0, options, |table| table.extend(directories))?;
        let testbed = &*rig.testbed;
        testbed.start_agents()?;
        decant(testbed, "rollout start --no-wait")?;
        await_handover(testbed);
        fs::remove_dir(&storage)?;
        reboot(testbed, "a")?;
        let is_ill = |why: &String| why.contains("mount the VMs' storage there");
        await_host(testbed, "the doctor's finding", |it| it.waits_for.as_ref().is_some_and(is_ill));
        assert!(decant(testbed, "rollout status")?.contains("0 of 1 hosts patched, 1 out"));
        fs::create_dir(&storage)?;
        await_host(testbed, "its return", |it| it.stage == Stage::Patched);
        Ok(())
    });
}

/// The first host's patch takes over half of the first window, so the second's would not fit.
#[test]
fn a_rollout_stops_at_its_windows_end_with_every_host_in_service_and_finishes_in_the_next() {
    in_sandbox(|options| {
        let install_hook = hook("echo $DECANT_HOST >>installs");
        let options = Options { store: Store::Etcd, install_hook, ..options };
        let testbed = &*Testbed::start(fleet(&two_hosts(5.0, BUSY)), options)?;
        testbed.boot()?;
        let [start, reboot_at, end, next_start, next_end] =
            [0, 32, 50, 58, 3600].map(|it| now_s() + it);
        // Kathmandu is 5:45 ahead of UTC, all year.
        let clock = |s: u64| {
            format!("{:02}:{:02}:{:02}", (s / 60 + 345) / 60 % 24, (s / 60 + 345) % 60, s % 60)
        };
        let window =
            |start, end| format!("--start-time {} --end-time {}", clock(start), clock(end));
        let windows = [window(start, end), window(next_start, next_end)].join(" ");
        let kernel = fs::read_to_string("/proc/sys/kernel/osrelease")?;
        let command = format!("rollout start --kernel {kernel} --no-wait");
        decant(
            testbed,
            &format!("{command} {windows} --time-zone Asia/Kathmandu --patch-time 5s"),
        )?;
        let first = await_handover(testbed);
        eventually("the patch's end", || now_s() >= reboot_at);
        reboot(testbed, &first)?;

        eventually("the window's end", || now_s() >= end);
        let hosts = testbed.insist(async |api| api.hosts().await)?;
        assert!(hosts.iter().all(|it| it.reachable && !it.cordoned), "{hosts:?}");
        let status = decant(testbed, "rollout status")?;
        for expected in [
            "1 of 2 hosts patched, 0 out",
            "until the next window",
            "+0545",
            "expected to finish: ",
        ] {
            assert!(status.contains(expected), "{status}");
        }
        kill_leader(testbed)?;
        reboot(testbed, &await_handover(testbed))?;
        eventually("the end", || rollout(testbed).state == State::Finished);
        for Member { name, stage, turn, .. } in rollout(testbed).hosts {
            let window = if name == first { start..end } else { next_start..next_end };
            assert!(
                [turn.out_ms, turn.back_ms].iter().all(|ms| window.contains(&(ms.unwrap() / 1000))),
                "{turn:?}"
            );
            let times =
                [turn.installed_ms, turn.out_ms, turn.drained_ms, turn.patched_ms, turn.back_ms];
            assert!(times[0].is_some() && times.is_sorted(), "{turn:?}");
            assert_eq!(
                (stage, turn.kernel_after.as_deref()),
                (Stage::Patched, Some(kernel.trim()))
            );
        }
        assert_eq!(read("installs"), "a\nb\n");
        decant(testbed, &format!("{command} --skip-patched"))?;
        assert!(decant(testbed, "rollout status")?.contains("since they had the patch: 2"));
        Ok(())
    });
}

#[test]
fn an_install_runs_once_and_holds_its_host_in_service_even_if_its_leader_dies() {
    in_sandbox(|options| {
        let install_hook =
            hook("echo $DECANT_HOST >>installs; until [ -e go ]; do sleep 0.1; done");
        let options = Options { store: Store::Etcd, install_hook, ..options };
        let testbed = &*Testbed::start(fleet(&two_hosts(5.0, BUSY)), options)?;
        decant(testbed, "rollout start b --no-wait")?;
        eventually("the install", || read("installs") == "b\n");
        kill_leader(testbed)?;
        assert!(!testbed.insist(async |api| api.host("b").await)?.cordoned);
        assert!(
            decant(testbed, "rollout status")?.contains("b: waiting: its patch is being installed")
        );
        fs::write(format!("{DIRECTORY}/go"), "")?;
        assert_eq!([await_handover(testbed), read("installs")], ["b", "b\n"]);
        Ok(())
    });
}

/// The domains have no guest, so the test switches one off when QEMU says that its button was pressed.
#[test]
fn a_drain_names_what_it_leaves_and_the_next_leader_starts_what_it_has_shut_down() {
    in_sandbox(|options| {
        let rig = Rig::start(1, 5.0, Options { store: Store::Etcd, ..options })?;
        let testbed = &*rig.testbed;
        rig.script("a", "for name in old gone kept; do
                echo \"<domain type='qemu'><name>$name</name><memory>65536</memory>
                    <os><type>hvm</type></os><features><acpi/></features></domain>\" >/run/domain.xml
                virsh define /run/domain.xml
                [ $name = old ] || virsh start $name
            done
            virsh autostart kept")?;
        let would_autostart =
            || rig.script("a", "test -L /etc/libvirt/qemu/autostart/kept.xml").is_ok();
        testbed.start_agents()?;
        for name in ["gone", "kept"] {
            rig.retry("it to be found", || decant(testbed, &format!("vm pin {name}")))?;
        }
        let plan = decant(testbed, "host drain a --dry-run").unwrap_err().to_string();
        assert!(plan.contains("shut off, and left on the host: old"), "{plan}");
        let blocked = decant(testbed, "host drain a").unwrap_err().to_string();
        assert!(blocked.contains("it is pinned"));
        for shown in
            [blocked, decant(testbed, "host drain a --no-wait")?, decant(testbed, "host list")?]
        {
            assert!(shown.contains("left on the host: old"), "{shown}");
        }

        decant(testbed, "host drain a --unmovable shut-down --no-wait")?;
        for name in ["gone", "kept"] {
            rig.virsh("a", &format!("qemu-monitor-event --domain {name} --event POWERDOWN"))?;
            rig.virsh("a", &format!("destroy {name}"))?;
        }
        let drained = decant(testbed, "host drain a --unmovable shut-down")?;
        assert!(drained.contains("left on the host: old\n") && drained.contains("host opens: "));
        assert!(!would_autostart());
        assert_eq!(rig.virsh("a", "list --all --autostart --name")?, "");
        rig.virsh("a", "undefine gone")?;
        kill_leader(testbed)?;
        testbed.insist(async |api| api.uncordon("a").await)?;
        eventually("the host to open", || {
            !testbed.insist(async |api| api.host("a").await).unwrap().cordoned
        });
        assert_eq!(rig.virsh("a", "list --name")?, "kept");
        eventually("its autostart to be back", would_autostart);
        Ok(())
    });
}
