//! Listens for the machines of the sources that guests in postcopy wait for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use decant_http::probe_machine;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::leader::Leader;

const INTERVAL: Duration = Duration::from_millis(500);

impl Leader {
    /// Probes each source that a guest waits for, for as long as its agent does not answer.
    pub(super) async fn keep_probing(self: Arc<Self>) {
        let mut probes = BTreeMap::new();
        loop {
            let wanted: Vec<_> = self.read(|fleet| {
                fleet
                    .unreachable_sources()
                    .map(|(host, address)| (host.to_owned(), address))
                    .collect()
            });
            probes.retain(|source, _| wanted.contains(source));
            for (host, address) in wanted {
                probes.entry((host.clone(), address)).or_insert_with(|| {
                    let (leader, stop) = (self.clone(), CancellationToken::new());
                    let guard = stop.clone().drop_guard();
                    self.spawn(async move {
                        let on_heard = || leader.update(|fleet| fleet.handle_machine_heard(&host));
                        stop.run_until_cancelled(probe_machine(address, on_heard)).await;
                    });
                    guard
                });
            }
            sleep(INTERVAL).await;
        }
    }
}
