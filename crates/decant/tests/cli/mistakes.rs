//! Likely mistakes. Each gets its exit code, and an error that names the cause and the remedy.
//!
//! To read the errors: `cargo test -p decant --test cli mistakes -- --nocapture`.

use crate::site::Site;

/// A command, its exit code, and words from its cause and its remedy.
type Mistake = (&'static str, i32, &'static str, &'static str);

fn check(site: &Site, mistakes: &[Mistake]) {
    for &(line, code, cause, remedy) in mistakes {
        let (status, printed) = site.run(line);
        println!("$ decant {line}\n{printed}");
        assert_eq!(status, code, "{line}");
        assert!(printed.contains(cause), "{line}: no cause");
        assert!(printed.contains(remedy), "{line}: no remedy");
    }
}

#[test]
fn in_typing() {
    #[rustfmt::skip]
    check(&Site::start(), &[
        ("host drian a", 2, "unrecognized subcommand 'drian'", "'drain'"),
        ("drain a", 2, "unrecognized subcommand 'drain'", "'decant host drain'"),
        ("migrate web", 2, "unrecognized subcommand 'migrate'", "'decant vm migrate'"),
        ("vm migrate web b", 2, "unexpected argument 'b'", "--to <HOST>"),
        ("host drain a --dryrun", 2, "unexpected argument '--dryrun'", "'--dry-run'"),
        ("host drain nowhere", 2, "no host `nowhere`", "decant host list"),
        ("vm migrate ghost", 2, "no VM `ghost`", "decant vm list"),
        ("migration show ghost", 2, "no migration has", "decant migration list"),
        ("host add a/b IP:7401", 2, "cannot be a name", "use letters"),
        ("host add a 127.0.0.1", 2, "invalid value", "with its port"),
        ("vm start web --memory 4 --vmm mine", 2, "'4' for '--memory", "such as 512MiB"),
        ("vm migrate web --max-downtime 50", 2, "'50' for '--max-downtime", "such as 50ms"),
        ("vm migrate web --max-throttle 100%", 2, "'100%' for '--max-throttle", "from 0% to 99%"),
        ("vm migrate web --bandwidth 10GB", 2, "`10GB` is no rate", "like `10gbit`"),
        ("host drain a --timeout 30", 2, "'30' for '--timeout", "with its unit"),
        ("vm start web --memory 4GiB --vmm mine --settings @absent.toml", 2, "No such file", "a file on this machine"),
    ]);
}

#[test]
fn with_certificates() {
    let site = Site::start();
    site.make_expired_certificates();
    site.expect("certs init --dir other", 0, "made");
    #[rustfmt::skip]
    check(&site, &[
        ("host list --certs old/operator", 2, "expired at", "decant certs renew --dir DIR"),
        ("host list --certs other/operator", 4, "from another authority", "one `decant certs` directory"),
        ("host list --certs certs", 2, "certs/cert.pem", "a directory that `decant certs` made"),
        ("host list --certs certs/hosts/a", 2, "host `a` does not allow", "operators command"),
        ("host list --plaintext", 2, "exactly one", "DECANT_CERTS"),
        ("certs renew --dir cetrs", 2, "no authority", "holds `ca-key.pem`"),
    ]);
}

#[test]
fn in_starting_a_daemon() {
    let site = Site::start();
    site.mistype("typo.toml", "capacity_mib", "capacity");
    site.mistype("unmounted.toml", "/memory", "/certs");
    site.mistype("borrowed.toml", "hosts/a", "hosts/b");
    site.mistype("taken.toml", "7401", "7400");
    #[rustfmt::skip]
    check(&site, &[
        ("nobody agent --config agent.toml", 2, "not permitted", "run as root"),
        ("agent --config absent.toml", 2, "No such file", "give `--config` a file"),
        ("agent --config typo.toml", 2, "unknown field `capacity`", "`capacity_mib`"),
        ("agent --config unmounted.toml", 2, "not on a huge-page tmpfs", "mount -t tmpfs -o huge=always"),
        ("agent --config borrowed.toml", 2, "that of host `b`", "the one for host `a`"),
        ("agent --config taken.toml", 2, "already in use", "a free port"),
        ("controller --config controller.toml", 1, "already open", "only one controller"),
    ]);
}

#[test]
fn in_running_a_fleet() {
    let mut site = Site::start();
    let start = "vm start web --memory 32MiB --vmm mine";
    check(&site, &[(start, 3, "no host is open", "add, uncordon")]);
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    #[rustfmt::skip]
    check(&site, &[
        ("vm start web --memory 4GiB --vmm mine", 3, "room for 64 MiB, not 4096 MiB", "add a host"),
        ("vm start web --memory 32MiB --vmm qemu", 3, "no VMM called `qemu`", "`[vmm.qemu]` table"),
        ("host add b IP:7401", 4, "that of host `a`", "check the address"),
        ("host add c IP:7409", 4, "Connection refused", "decant doctor"),
        ("host drain c", 3, "does not answer", "bring its agent back"),
        ("host list --controller IP:7401", 4, "that of host `a`", "check the address"),
    ]);
    for host in ["b", "c"] {
        site.expect(&format!("host remove {host}"), 0, "removed");
    }
    site.kill("agent");
    site.expect_soon("host list", "unreachable");
    check(
        &site,
        &[("vm start web --memory 32MiB --vmm mine --host a", 4, "not answer", "host list")],
    );
    site.kill("controller");
    check(&site, &[("host list", 4, "Connection refused", "systemctl status decant-controller")]);
}

#[test]
fn a_wrong_report_or_rebalance_says_what_to_do() {
    let site = Site::start();
    site.expect("report", 0, "Moves: 0 completed");
    site.expect("report --host ghost", 2, "there is no host `ghost`");
    site.expect("--json report --csv moves", 2, "only one of --csv and --json");
    site.expect("rebalance back", 2, "name a host that was drained");
    site.expect("rebalance back --to ghost", 2, "there is no host `ghost`");
    site.expect("rebalance spread --max-concurrent 0", 2, "no VM could move");
    site.expect("rebalance abort", 2, "no rebalance is under way");
}
