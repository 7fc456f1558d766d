//! Rollouts one after another, through a restart of the controller.

use crate::site::Site;

#[test]
fn an_earlier_rollout_is_listed_shown_reported_and_retried() {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    site.expect("host label a disk=ssd", 0, "disk=ssd");
    site.expect("rollout start --max-fill 0", 2, "from 1% to 100%");
    site.expect_soon("rollout start --selector disk=tape", "no host matches");
    let start = "rollout start --selector disk=ssd --no-reboot --no-doctor --patch-timeout 1s";
    site.expect(start, 1, "0 of 1 hosts patched, 0 out, 1 failed");
    site.expect("rollout retry", 1, "0 of 1 hosts patched, 0 out, 1 failed");
    site.kill("controller");
    site.launch("controller");
    site.expect_soon("rollout list", "disk=ssd   -\n2 ");
    site.expect("rollout status 1", 0, "was not reported done in time");
    site.expect("report --rollout 1 --csv hosts", 0, "\na,,failed,");
    site.expect("rebalance back --rollout 1 --dry-run", 0, "");
    site.expect_soon("report --rollout 3", "there is no rollout 3");
}
