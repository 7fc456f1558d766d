//! The real binary, used as an operator would, rightly and wrongly. It needs root.

mod history;
mod mishaps;
mod mistakes;
mod revocation;
mod site;
mod steps;
mod store;
mod units;
mod vm_check;
mod waiting;

use site::Site;

#[test]
fn only_an_operators_certificate_gives_commands() {
    let site = Site::start();
    for holder in ["hosts/a", "controller"] {
        site.expect(&format!("host add a IP:1 --certs certs/{holder}"), 2, "does not allow");
    }
    site.expect("certs issue --dir certs --operator ann", 0, "made certs/operators/ann");
    site.expect("host list --json --certs certs/operators/ann", 0, "[]");
}

#[test]
fn a_viewers_certificate_lists_and_changes_nothing() {
    let site = Site::start();
    site.expect("host add a IP:1", 4, "was added");
    site.expect("certs issue --dir certs --viewer vic", 0, "made certs/viewers/vic");
    let as_viewer = |line: &str, code, words| {
        site.expect(&format!("{line} --certs certs/viewers/vic"), code, words);
    };
    for line in ["host cordon a", "host drain a --dry-run", "vm destroy x", "vm console x"] {
        as_viewer(line, 2, "the certificate of viewer `vic` does not allow");
    }
    as_viewer("host list --json", 0, r#""cordoned": false"#);
    as_viewer("events", 0, "vic.viewer");
}

#[test]
fn each_hosts_release_is_listed() {
    let mut site = Site::start();
    site.launch("agent");
    site.run("host add a IP:7401");
    site.expect_soon("host list", env!("CARGO_PKG_VERSION"));
}

#[test]
fn a_sample_configuration_is_printed_with_no_package() {
    let site = Site::start();
    site.expect("sample-config agent", 0, "capacity_mib = ");
    site.expect("sample-config controller", 0, "store = ");
}

#[test]
fn a_silent_host_is_never_drained_and_its_drain_outlives_the_controller() {
    let mut site = Site::start();
    site.expect("host add a IP:1", 4, "was added, but");
    site.expect("host drain a --wait-blocked --timeout 100ms", 124, "goes on by itself");
    site.expect("host drain a", 3, "bring its agent back");
    site.kill("controller");
    site.launch("controller");
    site.expect("host cordon a --json", 0, r#""drain": {"#);
}

#[test]
fn an_agent_whose_certificate_has_expired_starts_and_takes_up_a_new_one_as_it_runs() {
    let mut site = Site::start();
    site.make_expired_certificates();
    site.mistype("agent.toml", "certs/hosts", "old/hosts");
    site.launch("agent");
    site.expect("host add a IP:7401", 4, "its certificate expired at");
    site.expect("certs renew --dir old --valid-for 250h", 0, "made old/hosts/a");
    site.expect_soon("host list --json", r#""reachable": true"#);
    site.expect("doctor --agent-config agent.toml", 0, "lasts 10 more days; run `decant certs");
}

#[test]
fn the_authority_is_replaced_under_running_daemons_one_machine_at_a_time() {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    site.copy("certs", "authority");
    site.copy("certs/operator", "stolen");
    let step = |command| {
        site.expect(&format!("certs {command} --dir authority"), 0, "");
        for holder in ["hosts/a", "operator", "controller"] {
            site.copy(&format!("authority/{holder}"), &format!("certs/{holder}"));
            // So that the controller connects anew, as the doctor does to both.
            site.expect("host remove a", 0, "removed");
            site.expect("host add a IP:7401", 0, "open");
            site.expect("doctor", 0, "1 of 1 passed");
        }
    };
    step("rotate-ca");
    site.expect("certs retire-old-ca --dir authority", 2, "run `decant certs renew --dir DIR`");
    step("renew");
    site.copy("authority/ca.pem", "stolen/ca.pem");
    site.expect("host list --certs stolen", 0, "open");
    step("retire-old-ca");
    site.expect("host list --certs stolen", 4, "`decant doctor`");
    site.expect("doctor --certs stolen", 1, "does not trust our certificate");
}

#[test]
fn older_names_are_refused_with_the_new() {
    let site = Site::start();
    for (command, advice) in [
        ("certs old --host c", "decant certs <COMMAND> --dir <DIR>"),
        ("vm stop web", "`vm destroy`"),
        ("vm release web --discard", "`vm resolve`"),
        ("vm migrate web --max-pause 9ms", "`--max-downtime`"),
        ("vm migrate web --grace=9s", "`--postcopy-timeout`"),
        ("vm start vm --memory 1GiB --group g", "`--anti-affinity-group`"),
        ("host drain a --patient", "`--wait-blocked`"),
        ("rollout start --max-out 1", "`--max-unavailable`"),
        ("rollout start --max-out-per-rack 1", "`--max-unavailable-per-rack`"),
    ] {
        site.expect(command, 2, advice);
    }
}

#[test]
fn the_doctor_passes_a_sound_site_and_finds_each_flaw() {
    let mut site = Site::start();
    let doctor = "doctor --controller-config controller.toml --agent-config";
    site.expect(&format!("{doctor} agent.toml"), 1, "systemctl start decant-agent");
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    let (code, printed) = site.run(&format!("{doctor} agent.toml"));
    assert!(code == 0 && printed.contains("1 of 1 passed"), "{printed}");
    // Not every machine that runs the tests allows cgroups, so the site has none.
    let warnings: Vec<_> = printed.lines().filter(|line| line.contains("warn")).collect();
    assert!(matches!(warnings[..], [only] if only.contains("add a `[cgroup]` table")), "{printed}");

    let state = site.path("state").display().to_string();
    for (right, wrong, code, words) in [
        (&*state, "/proc/state", 1, "/proc/state is not on a tmpfs"),
        ("/state", "/memory/state", 0, "has huge pages"),
        ("/memory", "/certs", 1, "mount -t tmpfs -o huge=always"),
        ("= 64", "= 128", 0, "promises 128 MiB"),
        ("hosts/a", "hosts/b", 1, "the one for host `a`"),
        ("'sleep'", "'slepe'", 1, "cannot run `slepe`"),
        (
            "'process'\ncommand = ['sleep', '60']",
            "'qemu'\nbridges = ['br77']",
            1,
            "no bridge `br77`",
        ),
    ] {
        site.mistype("flawed.toml", right, wrong);
        site.expect(&format!("{doctor} flawed.toml"), code, words);
    }
    site.expect(&format!("nobody {doctor} agent.toml"), 1, "use sudo");
    site.kill("agent");
    site.expect_soon("doctor --controller-config controller.toml", "`sudo decant doctor` on a");
}
