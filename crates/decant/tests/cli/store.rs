//! `decant store export` and `import`, with files. `rules-go-to-etcd.sh` has etcd.

use serde_json::{Value, json};

use crate::site::Site;

/// Hosts that do not answer, and every kind of rule.
fn fleet() -> Value {
    let host = |name: &str, is_cordoned: bool| {
        json!({
            "name": name, "address": "127.0.0.1:1", "migration_address": "198.51.100.10",
            "rack": "r1", "labels": { "disk": "ssd" }, "cordoned": is_cordoned,
        })
    };
    let parameters = decant_api::Parameters { max_downtime_ms: 70, ..Default::default() };
    let rules = |vm: &str| {
        json!({
            "vm": vm, "uuid": null, "pinned": true, "anti_affinity_group": "db",
            "host_selector": { "disk": "ssd" }, "parameters": parameters,
        })
    };
    json!({ "hosts": [host("a", false), host("b", true)], "rules": [rules("db1"), rules("db2")] })
}

fn exported(site: &Site, flags: &str) -> Value {
    serde_json::from_str(&site.run(&format!("store export{flags}")).1).unwrap()
}

#[test]
fn an_import_carries_every_rule_and_may_be_repeated() {
    let mut site = Site::start();
    let text = serde_json::to_string_pretty(&fleet()).unwrap();
    site.write("fleet.json", &format!("\u{feff}{}", text.replace('\n', "\r\n")));
    // As after an import that was cut short.
    site.expect("host add a 127.0.0.1:1", 4, "was added");
    for _ in 0..2 {
        site.expect("store import fleet.json", 0, "hosts: 2; VMs with rules: 2");
        assert_eq!(exported(&site, ""), fleet());
    }
    site.expect("store export --from store", 2, "only one controller may use it");
    site.kill("controller");
    assert_eq!(exported(&site, " --from store"), fleet());
}

#[test]
fn a_file_that_is_damaged_near_its_end_changes_nothing() {
    let (site, whole) = (Site::start(), fleet().to_string());
    let last_replaced = |right: &str, wrong: &str| {
        let (before, after) = whole.rsplit_once(right).unwrap();
        [before, wrong, after].concat()
    };
    for (text, cause) in [
        (whole[..whole.len() - 2].into(), "EOF"),
        (last_replaced("anti_affinity_group", "anti_affinity_grouq"), "unknown field"),
        (last_replaced(r#""b""#, r#""b b""#), "cannot be a name"),
        (last_replaced(r#""b""#, r#""a""#), "twice"),
        (last_replaced("db2", "db1"), "twice"),
        (last_replaced("198.51.100.10", "224.0.0.1"), "host `b`"),
        (last_replaced(r#""db""#, r#""d b""#), "the rules of `db2`"),
    ] {
        site.write("fleet.json", &text);
        site.expect("store import fleet.json", 2, cause);
        assert_eq!(exported(&site, ""), json!({ "hosts": [], "rules": [] }), "{cause}");
    }
}

#[test]
fn a_store_that_holds_something_else_or_a_rollout_is_refused() {
    let site = Site::start();
    site.write("fleet.json", &fleet().to_string());
    site.expect("host add a 127.0.0.1:1 --rack r2", 4, "was added");
    let before = exported(&site, "");
    site.expect("store import fleet.json", 3, "such as host `a`");
    site.expect("rollout start --no-wait", 0, "");
    site.expect("store import fleet.json --merge", 3, "a rollout is using this store");
    site.expect("rollout abort", 0, "");
    assert_eq!(exported(&site, "")["rules"], before["rules"]);
    site.expect("store import fleet.json --merge", 0, "imported");
    assert_eq!(exported(&site, "")["hosts"][0]["rack"], "r1");

    site.write("fleet.json", &fleet().to_string().replace("true", "false"));
    site.expect("store import fleet.json", 3, "such as the rules of `db1`");
}
