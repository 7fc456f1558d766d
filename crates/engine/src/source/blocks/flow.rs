//! What the sessions of one flow of blocks share, and how they are dialled.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use decant_api::{MigrationId, Parameters};
use decant_protocol::blocks::BLOCK_BYTES;
use decant_protocol::blocks::backlog::{Batch, Work};
use decant_protocol::delta::{self, Hasher};
use decant_protocol::frame::{Label, TLS_INTEGRITY};
use decant_protocol::handshake::{Hello, Lane, RegionSize};
use decant_vmm::blocks::{DiskReader, FlowError, Progress, Route};
use parking_lot::Mutex;

use crate::host::Host;
use crate::link::Flow;
use crate::net::Connection;
use crate::source::dialer::Dialer;
use crate::{Error, intake, secret};

pub struct BlockFlow {
    pub host: Arc<Host>,
    pub route: Route,
    pub disks: Vec<Arc<dyn DiskReader>>,
    pub link: Flow,
    pub hasher: Hasher,
    pub progress: Mutex<Progress>,
    is_cancelled: AtomicBool,
    /// The move that it is part of, if any.
    owner: Option<Weak<Dialer>>,
    key: delta::Key,
    regions: Vec<RegionSize>,
}

impl BlockFlow {
    pub fn new(
        host: &Arc<Host>,
        route: Route,
        disks: Vec<Arc<dyn DiskReader>>,
        owner: Option<&Arc<Dialer>>,
    ) -> Result<Self, FlowError> {
        if !(1..=Parameters::MAX_STREAMS).contains(&route.streams) {
            return Err(FlowError::Host(Error::Streams(route.streams).to_string()));
        }
        let regions = intake::regions(&Vec::from_iter(disks.iter().map(|disk| disk.bytes())))?;
        let link = host.link.flow(MigrationId(route.ticket.id), route.address, route.bandwidth);
        owner.inspect(|dialer| link.stand_with(&dialer.flow));
        if route.is_background {
            link.set_background();
        }
        let key = secret::draw();
        Ok(Self {
            host: host.clone(),
            route,
            disks,
            link,
            hasher: decant_memory::fastest_hasher(&key),
            progress: Mutex::default(),
            is_cancelled: false.into(),
            owner: owner.map(Arc::downgrade),
            key,
            regions,
        })
    }

    /// Also gives the features agreed.
    pub fn dial(&self, session: u64, lane: Lane) -> Result<(Connection, BTreeSet<String>), Error> {
        let (connection, features) = dial(&self.host, &self.route, |hello| Hello {
            session,
            lane,
            delta_key: Some(self.key),
            regions: self.regions.clone(),
            ..hello
        })?;
        Ok((connection.non_blocking(), features))
    }

    pub fn count_wire_bytes(&self, bytes: usize) {
        self.progress.lock().wire_bytes += bytes as u64;
        self.owner().inspect(|dialer| dialer.this.count_disk_bytes(bytes));
    }

    pub fn on_acknowledged(&self, bytes: usize) {
        self.link.on_ack(bytes);
        self.owner().inspect(|dialer| dialer.count_acknowledged(bytes));
    }

    /// Follows the bandwidth limit of its move, which may change at any time.
    pub fn follow_limit(&self) {
        self.owner().inspect(|dialer| self.link.set_cap(dialer.this.parameters().bandwidth));
    }

    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
            || self.owner.is_some() && self.owner().is_none_or(|dialer| dialer.relayed.is_closed())
    }

    fn owner(&self) -> Option<Arc<Dialer>> {
        self.owner.as_ref()?.upgrade()
    }

    /// Counts a batch of which the copy needs nothing more. It had `matched` of its blocks already.
    pub fn count_settled(&self, batch: &Batch, matched: u32) {
        if batch.work != Work::Mark {
            let progress = &mut *self.progress.lock();
            progress.done_bytes += u64::from(batch.blocks()) * BLOCK_BYTES;
            progress.matched_bytes += u64::from(matched) * BLOCK_BYTES;
        }
    }
}

/// Connects to what a route's ticket names, with the greeting that `complete` gives.
pub fn dial(
    host: &Host,
    Route { host: name, address, ticket, .. }: &Route,
    complete: impl FnOnce(Hello) -> Hello,
) -> Result<(Connection, BTreeSet<String>), Error> {
    let identity = host.settings.identity.as_ref();
    let hello = complete(Hello {
        format: host.format.clone(),
        ticket: ticket.secret.clone(),
        pages: 0,
        session: 0,
        lane: Lane::Control,
        delta_key: None,
        regions: Vec::new(),
    });
    let (address, label) = ((*address, ticket.port), Label { migration: ticket.id, epoch: 0 });
    let (mut connection, reply) =
        Connection::dial(address.into(), name, identity, label, &hello, false)?;
    identity.inspect(|identity| connection.close_if_revoked(identity, || false));
    let features = host.format.agree(&reply?)?;
    if features.contains(TLS_INTEGRITY) {
        connection.rely_on_tls();
    }
    Ok((connection, features))
}
