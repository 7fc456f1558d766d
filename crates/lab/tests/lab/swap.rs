//! On a host that swaps, guest RAM goes to swap and the agent's own memory does not.

use std::fs;

use decant_api::controller::MigrateVm;
use decant_lab::testbed::{Testbed, kib};
use decant_nested::kernel::Cgroup;

use crate::support::{eventually, fleet, options, sandboxed, two_hosts};

#[test]
fn swap_takes_guest_ram_in_mid_move_and_none_of_the_agents_memory() {
    decant_nested::test("", || sandboxed(swap_in_mid_move));
}

fn swap_in_mid_move() {
    // The move would take a minute, and the test does not wait for its end.
    let fleet = fleet(&two_hosts(0.002, "guest = { memory_mib = 16, zero_share = 0 }"));
    let (testbed, hosts) = (Testbed::start(fleet, options()).unwrap(), Cgroup::create("hosts"));
    let agents: Vec<_> = testbed.hosts.iter().map(|host| host.agent.pid().unwrap()).collect();
    let hosts = hosts.unwrap();
    agents.iter().for_each(|&agent| hosts.add(agent as i32).unwrap());
    testbed.boot().unwrap();
    let order = MigrateVm { destination: Some("b".into()), parameters: None };
    testbed.order_move("vm", &order).unwrap();

    for agent in agents {
        let read = |file| fs::read_to_string(format!("/proc/{agent}/{file}")).unwrap();
        let ram_mappings =
            || read("smaps").split(".ram\n").skip(1).map(String::from).collect::<Vec<_>>();
        let has_ram = |key| ram_mappings().iter().any(|mapping| kib(mapping, key) > Some(0));
        eventually("the agent to touch guest RAM", || has_ram("Rss"));
        assert!(!has_ram("Locked"), "the agent has locked guest RAM");
        eventually("guest RAM to be swapped out", || {
            hosts.swap_out(256).unwrap();
            has_ram("Swap")
        });
        assert_eq!(kib(&read("status"), "VmSwap"), Some(0), "KiB of the agent are in swap");
    }
}
