//! What operators see of a guest that QEMU has stopped.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

use decant_api::VmState;
use decant_api::controller::Drain;
use decant_lab::qemu::{Rig, poll};
use decant_lab::sandbox::DIRECTORY;
use decant_trust::Principal;
use rustix::mount::{MountFlags, mount};
use serde_json::json;

use super::Curl;
use crate::qemu::{TWO_HOSTS, in_sandbox};

#[test]
fn a_guest_stopped_by_full_storage_is_listed_as_paused_and_runs_again_by_itself() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, 10.0, options)?;
        let (testbed, storage) = (&rig.testbed, Path::new(DIRECTORY).join("storage"));
        fs::create_dir(&storage)?;
        mount("storage", &storage, "tmpfs", MountFlags::empty(), c"size=1M")?;
        fs::write(storage.join("filler"), vec![1; 1 << 20])?;
        File::create(storage.join("disk"))?.set_len(1 << 20)?;
        let settings = json!({
            "accel": "tcg",
            "kernel": rig.images.join("linux.kernel"),
            "initrd": rig.images.join("linux.initrd"),
            "cmdline": "console=ttyS0 quiet work=write",
            "disks": [{ "path": storage.join("disk"), "cache": "writeback" }],
        });
        rig.boot(256, settings)?;
        let await_state = |state| {
            poll("the VM's state to change", || {
                let vms = testbed.insist(async |api| api.vms().await)?;
                Ok(vms.into_iter().find(|vm| vm.state == state))
            })
        };
        let reason = await_state(VmState::Paused)?.reason.unwrap();
        assert!(reason.contains("io-error: the storage of disk 0 is full"), "{reason}");
        let trouble = r#"decant_vm_unhealthy{host="a",state="paused",vm="qemu"} 1"#;
        let operator = Principal::Operator("ann".into());
        let controller = Curl::controller(testbed, &operator);
        let metrics = controller.ask("GET /metrics", &[]).body;
        assert!(metrics.contains(trouble), "{metrics}");
        let mut deltas = Curl::agent(testbed, "a", &operator).command("GET /v2/deltas");
        let mut curl = deltas.stdout(Stdio::piped()).spawn()?;
        let first = BufReader::new(curl.stdout.take().unwrap()).lines().next().unwrap()?;
        curl.kill().and_then(|()| curl.wait())?;
        assert!(first.contains(r#""state":"paused""#) && first.contains(&reason), "{first}");

        testbed.insist(async |api| api.drain("a").await)?;
        let blockers = poll("the drain to be blocked", || {
            Ok(match testbed.insist(async |api| api.host("a").await)?.drain {
                Some(Drain::Blocked { blockers }) => Some(blockers),
                _ => None,
            })
        })?;
        assert!(blockers[0].reason.contains("has stopped the guest"), "{blockers:?}");

        // It is the next agent that finds the guest stopped, and resumes it.
        let blow = testbed.host("a").kill_agent()?;
        fs::remove_file(storage.join("filler"))?;
        (blow.heal)()?;
        poll("the drain", || Ok((await_state(VmState::Running)?.host == "b").then_some(())))?;
        let console = poll("the guest's write to end", || {
            let text = testbed.insist(async |api| api.console("qemu", 0).await)?.text;
            Ok(text.contains("lab: pass").then_some(text))
        })?;
        assert!(!console.contains("lab: FAIL"), "{console}");
        Ok(())
    });
}
