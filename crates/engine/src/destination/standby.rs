//! The connections that hold a standby thread. Silence closes no connection, so those that a fault has
//! cut off would keep the threads from their own replacements, and from every other move's.

use std::time::Instant;

use decant_core::timeout;
use parking_lot::Mutex;

use crate::net::{Sender, WeakSender};

#[derive(Default)]
pub struct Holders(Mutex<Vec<Holder>>);

struct Holder {
    connection: WeakSender,
    /// The kernel's count of its bytes, and when that was last seen to rise.
    received: u64,
    heard_at: Instant,
}

impl Holders {
    pub fn add(&self, connection: &Sender) {
        let (received, mut holders) = (connection.traffic().received, self.0.lock());
        holders.retain(|it| it.connection.upgrade().is_some());
        holders.push(Holder {
            connection: connection.downgrade(),
            received,
            heard_at: Instant::now(),
        });
    }

    /// A caller has found no thread. Closes the connections that have gone silent, so that its next try does.
    pub fn make_room(&self) {
        let now = Instant::now();
        for holder in self.0.lock().iter_mut() {
            let Some(connection) = holder.connection.upgrade() else { continue };
            let received = connection.traffic().received;
            if std::mem::replace(&mut holder.received, received) != received {
                holder.heard_at = now;
            } else if now - holder.heard_at > timeout::CONNECTION {
                connection.close();
            }
        }
    }
}
