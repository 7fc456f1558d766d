//! Keeps QEMU's stream from its pause while a storage server hangs. QEMU chooses that moment by itself,
//! and would then wait for the server with the guest frozen.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::disks::peers::{await_answer, connections};
use serde_json::json;

use super::source::ServerWatch;
use crate::Libvirt;

/// How long the watch rests between two servers.
const INTERVAL: Duration = Duration::from_millis(250);

/// The stream is held back for a server that takes longer.
const PROMPT: Duration = Duration::from_millis(200);

/// A stream that is held back still sends 128 KiB every 100 ms, so it cannot wait for long.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The bytes a second of a stream that is held back. QEMU takes a limit below 10 for none.
const CRAWL: u64 = 1000;

/// It ends when it is dropped.
pub(crate) struct StreamWatch(Arc<OnceLock<String>>);

impl StreamWatch {
    pub fn start(
        libvirt: &Libvirt,
        (domain, pid): (&Domain, i32),
        servers: &ServerWatch,
    ) -> std::io::Result<Self> {
        let watch = Self(Arc::default());
        if servers.is_empty() {
            return Ok(watch);
        }
        let (libvirt, domain, servers) = (libvirt.clone(), domain.clone(), servers.clone());
        let refusal = Arc::downgrade(&watch.0);
        std::thread::Builder::new().name("watch-servers".into()).spawn(move || {
            let mut due = Vec::new();
            while refusal.strong_count() > 0 {
                if due.is_empty() {
                    due.extend(servers.among(&connections(pid).unwrap_or_default()));
                }
                if let Some(late) = due.pop().filter(|it| await_answer(*it, PROMPT).is_err())
                    && refusal.strong_count() > 0
                    && let Err(why) = hold_back_for(late, &libvirt, &domain)
                {
                    refusal.upgrade().inspect(|it| _ = it.set(why));
                    return;
                }
                std::thread::sleep(INTERVAL);
            }
        })?;
        Ok(watch)
    }

    /// Why the stream must be aborted.
    pub fn refusal(&self) -> Option<String> {
        self.0.get().cloned()
    }
}

/// The stream stays held back unless the server at that address answers.
fn hold_back_for(address: SocketAddr, libvirt: &Libvirt, domain: &Domain) -> Result<(), String> {
    // With a goal of 0 ms, QEMU would pause without another look at the dirty pages.
    let crawl = json!({ "max-bandwidth": CRAWL, "downtime-limit": 1 });
    let limit = |connection: &mut Connection| {
        let all = connection.qmp(domain, "query-migrate-parameters", json!({}))?;
        let (rate, goal) = (&all["max-bandwidth"], &all["downtime-limit"]);
        Ok::<_, Error>(json!({ "max-bandwidth": rate, "downtime-limit": goal }))
    };
    let set_limit = |connection: &mut Connection, limit| {
        connection.qmp(domain, "migrate-set-parameters", limit).map(drop)
    };
    let held = libvirt.connect().and_then(|mut connection| {
        let before = limit(&mut connection)?;
        set_limit(&mut connection, crawl.clone()).map(|()| (connection, before))
    });
    await_answer(address, ANSWER_TIMEOUT).map_err(|error| {
        format!("{address}, which serves one of them, does not answer ({error}); check the storage")
    })?;
    let Ok((mut connection, before)) = held else { return Ok(()) };
    // libvirt may have set another limit meanwhile.
    let released = limit(&mut connection).and_then(|mut now| {
        for (name, value) in now.as_object_mut().into_iter().flatten() {
            if *value == crawl[name] {
                *value = before[name].clone();
            }
        }
        set_limit(&mut connection, now)
    });
    released.map_err(|error: Error| {
        format!("its stream was slowed for {address}, and stays so: {error}")
    })
}
