//! What only three controllers on three members of etcd can suffer.

use decant_api::ProblemKind;
use decant_lab::testbed::Trust;
use serde_json::json;

use super::*;

/// Asks one controller only.
fn client_of(testbed: &Testbed, controller: usize) -> ControllerClient {
    let operator = testbed.trust.identity(&Trust::operator()).unwrap();
    ControllerClient::new(testbed.control.addresses()[controller], operator.as_ref())
}

#[test]
fn a_follower_names_its_leader_and_then_the_next() {
    sandboxed(|| {
        let testbed = start(Store::Etcd, 5.0, "");
        let await_named = |but: Option<usize>| {
            eventually("a follower that names the leader", || {
                let leader = testbed.leader().unwrap();
                let follower = (0..3).find(|&index| index != leader && Some(index) != but).unwrap();
                let answer = testbed.runtime.block_on(client_of(&testbed, follower).hosts());
                let named = format!("the leader is {}", testbed.control.addresses()[leader]);
                matches!(answer, Err(Error::Refused(refusal)) if refusal.message.ends_with(&named))
            });
        };
        await_named(None);
        let first = testbed.leader().unwrap();
        freeze(&testbed.control.controllers[first]);
        await_named(Some(first));
    });
}

#[test]
fn a_leader_that_was_frozen_commands_nothing() {
    sandboxed(|| {
        let testbed = start(Store::Etcd, 5.0, "");
        let frozen = testbed.leader().unwrap();
        let client = client_of(&testbed, frozen);
        freeze(&testbed.control.controllers[frozen]);
        assert_ne!(testbed.leader().unwrap(), frozen);
        call(&testbed, async |api| api.cordon("b").await);

        // To the frozen one, `b` is still open. The request waits for it in its socket.
        let request = testbed
            .runtime
            .spawn(async move { client.migrate_vm("vm", &MigrateVm::default()).await });
        signal(&testbed.control.controllers[frozen], Signal::CONT);
        let outcome = testbed.runtime.block_on(request).unwrap();
        assert!(
            matches!(&outcome, Err(Error::Refused(it)) if it.kind == ProblemKind::NotLeader),
            "{outcome:?}"
        );
        assert_eq!(attempts(&testbed), 0);
    });
}

#[test]
fn a_leader_that_is_cut_off_from_etcd_commands_nothing_and_is_replaced() {
    sandboxed(|| {
        let testbed = start(Store::Etcd, 5.0, "");
        let old = testbed.leader().unwrap();
        let heal = testbed.control.cut_from_etcd(old).unwrap();
        let client = client_of(&testbed, old);
        // It leads until its lease ends, but can promise nothing that must be saved.
        assert!(testbed.runtime.block_on(client.drain("a")).is_err());
        let migration = testbed.runtime.block_on(client.migrate_vm("vm", &MigrateVm::default()));
        assert!(matches!(migration, Err(Error::Refused(_))), "{migration:?}");
        assert_ne!(testbed.leader().unwrap(), old);
        assert_eq!(attempts(&testbed), 0);

        call(&testbed, async |api| api.drain("a").await);
        await_drained(&testbed);
        heal().unwrap();
        let answer = testbed.runtime.block_on(client.uncordon("a"));
        assert!(
            matches!(&answer, Err(Error::Refused(it)) if it.kind == ProblemKind::NotLeader),
            "{answer:?}"
        );
        assert_eq!(attempts(&testbed), 1);
    });
}

#[test]
fn a_leader_that_is_cut_off_from_the_agents_leaves_its_drain_to_another() {
    sandboxed(|| {
        let testbed = start(Store::Etcd, 0.05, "");
        let old = testbed.leader().unwrap();
        call(&testbed, async |api| api.drain("a").await);
        eventually("precopy", || {
            let migrations = call(&testbed, async |api| api.migrations().await);
            migrations.iter().any(|migration| migration.phase == Phase::Active)
        });
        let _never_healed = testbed.control.cut_from_agents(old).unwrap();
        await_drained(&testbed);
        assert_ne!(testbed.leader().unwrap(), old);
        assert_eq!(attempts(&testbed), 1);
    });
}

#[test]
fn without_a_quorum_nothing_starts_and_nothing_breaks() {
    sandboxed(|| {
        let testbed = start(Store::Etcd, 5.0, "");
        testbed.control.etcd[..2].iter().for_each(|member| assert!(member.kill().unwrap()));
        assert!(testbed.runtime.block_on(testbed.api.drain("a")).is_err());
        assert!(
            testbed.runtime.block_on(testbed.api.migrate_vm("vm", &MigrateVm::default())).is_err()
        );
        assert_eq!(testbed.log.read().vms["vm"].attempts.len(), 0);

        testbed.control.etcd[0].start().unwrap();
        call(&testbed, async |api| api.drain("a").await);
        await_drained(&testbed);
        assert_eq!(attempts(&testbed), 1);
    });
}

/// With member 1 dead too, there is no quorum without member 0, which missed the cordon.
fn expect_cordon_with_member_0(testbed: &Testbed) {
    testbed.control.etcd[1].kill().unwrap();
    testbed.control.kill_controllers().unwrap();
    testbed.control.start_controllers().unwrap();
    assert!(call(testbed, async |api| api.host("b").await).cordoned);
}

#[test]
fn a_member_that_returns_with_an_old_disk_catches_up() {
    sandboxed(|| {
        let testbed = start(Store::Etcd, 5.0, "");
        testbed.control.etcd[0].kill().unwrap();
        call(&testbed, async |api| api.cordon("b").await);
        testbed.control.etcd[0].start().unwrap();
        expect_cordon_with_member_0(&testbed);
    });
}

/// etcd does not let a member that has forgotten its votes return as itself. It must join afresh.
#[test]
fn a_member_that_rejoins_with_an_empty_disk_catches_up() {
    sandboxed(|| {
        let testbed = start(Store::Etcd, 5.0, "");
        let ask = |member, method: &str, request: serde_json::Value| {
            eventually(method, || testbed.ask_etcd(member, method, request.clone()).is_ok());
        };
        let status = testbed.ask_etcd(0, "maintenance/status", json!({})).unwrap();
        testbed.control.etcd[0].kill().unwrap();
        fs::remove_dir_all(Control::disks().join("m0")).unwrap();
        call(&testbed, async |api| api.cordon("b").await);

        ask(2, "cluster/member/remove", json!({ "ID": status["header"]["member_id"] }));
        ask(2, "cluster/member/add", json!({ "peerURLs": [Control::peer_url(0)] }));
        testbed.control.etcd[0].add_arguments(&["--initial-cluster-state", "existing"]);
        testbed.control.etcd[0].start().unwrap();
        ask(0, "kv/range", json!({ "key": "AA==" }));
        expect_cordon_with_member_0(&testbed);
    });
}
