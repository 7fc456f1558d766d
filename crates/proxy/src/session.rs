//! One caller's connection, and its own connection to libvirtd.
//!
//! The proxy serves no call that libvirtd has not just allowed on that connection. Where the call is
//! harmless, libvirtd gets the call itself. Otherwise it gets a *probe*, which needs the same right
//! and changes nothing. If the probe is refused, libvirtd gets the call too, and refuses that in its
//! own words.

mod moves;
mod offline;
mod polls;
mod takeover;

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use decant_api::proxy::{FORCED_BY_CALLER, Order, STAYED, Steer, forced_marker};
use decant_libvirt::Uuid;
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Encoder};
use decant_threads::Reserved;
use parking_lot::{Condvar, Mutex};

use self::polls::Called;
use crate::call::{self, Call, Handle};
use crate::caller::Caller;
use crate::channel::Channel;
use crate::job::{Job, Jobs};
use crate::limits::{Admission, Slot, Slots};
use crate::replies::{self, Refusal};

/// `MigrateGetMaxSpeed`, which needs the right to migrate the domain.
const PROBE: Procedure = Procedure::remote(242);

/// Each holds a call and a thread. As libvirtd's `max_client_requests`.
const MAX_PROBES: usize = 5;

const PING: Procedure = Procedure { program: 0x6b65_6570, number: 1 };
const PONG: Procedure = Procedure { number: 2, ..PING };

const BUSY: &str = "decant is migrating the domain";
const GONE: &str = "libvirtd has closed the connection; connect again";

/// What to do with libvirtd's reply. It runs on the thread that reads libvirtd.
type OnReply = Box<dyn FnOnce(&Arc<Session>, Message) + Send>;

pub struct Session {
    caller: Caller,
    libvirtd: Channel,
    jobs: Arc<Jobs>,
    probes: Arc<Slots>,
    /// By procedure and serial. `None` once libvirtd has gone.
    awaited: Mutex<Option<BTreeMap<(u32, u32), OnReply>>>,
    /// The caller's own calls that libvirtd has yet to answer, by serial.
    unanswered: Mutex<BTreeMap<u32, Procedure>>,
    /// The event and the domain of each callback that libvirtd has accepted, by its ID.
    callbacks: Mutex<BTreeMap<u32, (u32, Option<Uuid>)>>,
    /// The jobs that this caller started, each until it has polled its end. Otherwise Nova has to
    /// guess: it takes a cancelled move for a failed one, and a lost guest for a moved one.
    /// `None` once the caller has gone.
    own_jobs: Mutex<Option<BTreeMap<Uuid, Arc<Job>>>>,
    own_job_removed: Condvar,
    /// The domains that the caller has polled, and heard no end of. Nova then polls again.
    polled: Mutex<BTreeSet<Uuid>>,
    /// The caller's latest call to migrate each domain, once libvirtd has allowed it.
    calls: Mutex<BTreeMap<Uuid, Called>>,
    /// The domains whose last poll has shown no job, each with whether it was shut off then.
    jobless: Mutex<BTreeMap<Uuid, bool>>,
}

impl Session {
    /// Returns when the caller's connection has ended.
    pub fn run(caller: UnixStream, libvirtd: UnixStream, jobs: Arc<Jobs>, admission: Admission) {
        Self::new(Caller::new(caller), libvirtd, jobs).relay(&admission.large_messages)
    }

    fn new(caller: Caller, libvirtd: UnixStream, jobs: Arc<Jobs>) -> Arc<Self> {
        Arc::new(Self {
            caller,
            libvirtd: Channel::new(libvirtd),
            jobs,
            probes: Slots::new(MAX_PROBES),
            awaited: Some(BTreeMap::new()).into(),
            unanswered: Mutex::default(),
            callbacks: Mutex::default(),
            own_jobs: Some(BTreeMap::new()).into(),
            own_job_removed: Condvar::new(),
            polled: Mutex::default(),
            calls: Mutex::default(),
            jobless: Mutex::default(),
        })
    }

    fn relay(self: &Arc<Self>, large_messages: &Arc<Slots>) {
        let relay = Reserved::new("libvirtd");
        let Ok(relay) = relay.inspect_err(|error| tracing::warn!(%error, "cannot serve a caller"))
        else {
            return;
        };
        self.run_on(relay, |this| {
            while let Ok((message, descriptors)) = this.libvirtd.receive() {
                if let Some(message) = this.on_libvirtd(message) {
                    this.caller.send(&message, &descriptors);
                }
            }
            this.outlive_libvirtd();
            this.caller.close();
        });
        while let Ok((message, descriptors, slot)) = self.caller.receive(large_messages) {
            self.on_message(message, &descriptors, slot);
        }
        let orphans = self.own_jobs.lock().take();
        self.own_job_removed.notify_all();
        self.libvirtd.close();
        // Nobody is left to record where these guests went. After the commit they go all the same.
        for (_, job) in orphans.into_iter().flatten() {
            self.caller.forget_move(job.id);
            job.abandon();
        }
    }

    fn on_message(self: &Arc<Self>, message: Message, descriptors: &[OwnedFd], slot: Option<Slot>) {
        match Call::parse(&message) {
            Some(call) => self.on_call(call, message, slot),
            None => self.forward(&message, descriptors),
        }
    }

    /// Sends libvirtd a message, or answers in its place once it has gone.
    fn forward(&self, message: &Message, descriptors: &[OwnedFd]) {
        let note = |_: &_| {
            if message.kind == Message::CALL {
                self.unanswered.lock().insert(message.serial, message.procedure);
            }
        };
        if self.awaited.lock().as_ref().inspect(note).is_some() {
            self.libvirtd.send(message, descriptors);
        } else if message.procedure == PING {
            self.caller.send(&Message { procedure: PONG, ..message.clone() }, &[]);
        } else if message.kind == Message::CALL {
            self.caller.send(&Message { serial: message.serial, ..gone(message.procedure) }, &[]);
        }
    }

    /// Gives what the caller is to get.
    fn on_libvirtd(self: &Arc<Self>, mut message: Message) -> Option<Message> {
        let Procedure { number, .. } = message.procedure;
        if message.kind == Message::REPLY && message.procedure == Procedure::remote(number) {
            let on_reply =
                self.awaited.lock().as_mut().and_then(|it| it.remove(&(number, message.serial)));
            if let Some(on_reply) = on_reply {
                on_reply(self, message);
                return None;
            }
        } else if (message.kind, message.procedure) == (Message::EVENT, replies::JOB_COMPLETED) {
            let mut body = Decoder::new(&message.body);
            if let (Ok(callback), Ok(handle)) = (body.u32(), Handle::decode(&mut body))
                && let Some(status) = self.jobs.find(handle.domain.uuid).map(|job| job.status())
                && status.has_begun
                && !status.progress.is_streamed
            {
                message.body = replies::job_completed(callback, &handle, status).finish();
            }
        }
        if matches!(message.kind, Message::REPLY | call::REPLY_WITH_FDS) {
            self.unanswered.lock().remove(&message.serial);
        }
        Some(message)
    }

    /// `slot` is that of a large message.
    fn on_call(self: &Arc<Self>, call: Call, message: Message, slot: Option<Slot>) {
        // If libvirtd died over the probe, an earlier move's end would answer this one's polls.
        if let Call::Perform(Handle { domain, .. }, _) | Call::Unserved(Handle { domain, .. }, _) =
            &call
        {
            self.forget_past_call(domain.uuid);
        }
        let job = match &call {
            Call::MoveDefinition(it) | Call::Steer(it, _) | Call::Resume(it) => {
                self.jobs.find(it.domain.uuid)
            }
            Call::Suspend(uuid) => self.own_job(*uuid).filter(|it| !it.is_past()),
            Call::Perform(..)
            | Call::Unserved(..)
            | Call::JobStats(_)
            | Call::JobInfo(_)
            | Call::IsActive(_)
            | Call::LastJobStats(_)
            | Call::Subscribe { .. }
            | Call::Unsubscribe(_) => None,
        };
        match (call, job) {
            (Call::MoveDefinition(handle), None) => {
                self.probe(&handle.clone(), (message, slot), move |this, call, _| {
                    this.move_definition(&handle, call)
                })
            }
            (Call::Suspend(uuid), job) if job.is_some() || self.caller.is_moving(uuid) => {
                if let Err(error) = std::fs::write(forced_marker(uuid), FORCED_BY_CALLER) {
                    tracing::warn!(%uuid, %error, "the guest will stay paused after its move");
                }
                self.forward(&message, &[])
            }
            (Call::Unserved(handle, why), _) => {
                self.probe(&handle.clone(), (message, slot), move |this, call, _| {
                    tracing::warn!(vm = handle.domain.name, %why, "refusing a migration");
                    this.note_call(&handle, None);
                    this.refuse(&call, Refusal::Failed, &format!("{why}; {STAYED}"))
                })
            }
            (Call::Perform(handle, order), _) => {
                self.probe(&handle.clone(), (message, slot), move |this, call, bandwidth| {
                    let bandwidth = order.bandwidth.or(bandwidth);
                    this.perform(&handle, Order { bandwidth, ..*order }, &call)
                })
            }
            // While the agent is away, libvirt has no job that would keep these from a guest that
            // has been handed over.
            (Call::MoveDefinition(handle) | Call::Resume(handle), Some(_)) => {
                self.probe(&handle, (message, slot), |this, call, _| {
                    this.refuse(&call, Refusal::Invalid, BUSY)
                })
            }
            (Call::Steer(handle, Steer::StartPostcopy), Some(job)) => self.probe(
                &handle.clone(),
                (message, slot),
                move |this, call, _| match job.allows_postcopy {
                    true => this.start_postcopy(&handle, job, call),
                    false => {
                        let why = "switching to post-copy requires migration to be started with \
                                   VIR_MIGRATE_POSTCOPY flag";
                        this.refuse(&call, Refusal::Invalid, why)
                    }
                },
            ),
            (Call::Steer(handle, Steer::Cancel), _)
                if let Some(job) = self.monitored_job(handle.domain.uuid) =>
            {
                self.abort_own(job, message)
            }
            // As in a postcopy, a cloud's next step of the downtime changes nothing.
            (Call::Steer(handle, Steer::MaxDowntime(_)), Some(job)) if job.is_forced() => {
                self.start_postcopy(&handle, job, message)
            }
            (Call::Steer(_, steer), Some(job)) => {
                self.ask(message, move |this, reply| match reply.status {
                    0 => this.serve(reply, move |this, reply| this.steer(&job, steer, &reply)),
                    _ => this.caller.send(&reply, &[]),
                })
            }
            // libvirt agrees to abort a move that an earlier proxy began, and does nothing.
            (Call::Steer(handle, Steer::Cancel), None) => {
                self.ask(message, move |this, reply| match reply.status {
                    0 => this.serve(reply, move |this, reply| {
                        match this.jobs.agent.abort(handle.domain.uuid) {
                            Ok(()) => this.caller.send(&reply, &[]),
                            Err(why) => this.refuse(&reply, Refusal::Invalid, &why),
                        }
                    }),
                    _ => this.caller.send(&reply, &[]),
                })
            }
            (Call::LastJobStats(uuid), _) => self.report_last(uuid, message),
            (Call::JobStats(handle), _) => self.poll(&handle, message, replies::job_stats),
            (Call::JobInfo(handle), _) => self.poll(&handle, message, replies::job_info),
            (Call::IsActive(handle), _) => self.ask_whether_active(&handle, message),
            (Call::Subscribe { event, domain }, _) => self.ask(message, move |this, reply| {
                if let (0, Ok(callback)) = (reply.status, Decoder::new(&reply.body).u32()) {
                    this.callbacks.lock().insert(callback, (event, domain));
                }
                this.caller.send(&reply, &[]);
            }),
            (Call::Unsubscribe(callback), _) => {
                self.callbacks.lock().remove(&callback);
                self.forward(&message, &[]);
            }
            (_, None) | (Call::Suspend(_), _) => self.forward(&message, &[]),
        }
    }

    /// Has `serve` answer a call if the caller may migrate the domain, on a thread of its own. It is
    /// also given the domain's bandwidth limit. A call counts against the caller's limits only until
    /// libvirtd has allowed it, or polls and aborts would wait behind migrations.
    fn probe(
        self: &Arc<Self>,
        handle: &Handle,
        (call, slot): (Message, Option<Slot>),
        serve: impl FnOnce(&Arc<Self>, Message, Option<u64>) + Send + 'static,
    ) {
        let slots = (self.probes.take(), slot);
        let body = handle.domain.encode().u32(0).finish();
        let probe = Message { procedure: PROBE, kind: Message::CALL, serial: 0, status: 0, body };
        self.ask(probe, |this, reply| {
            this.serve(call, move |this, call| {
                match (reply.status, Decoder::new(&reply.body).u64()) {
                    (0, Ok(mib)) => {
                        drop(slots);
                        serve(this, call, crate::order::bandwidth(mib))
                    }
                    _ => this.forward(&call, &[]),
                }
            })
        });
    }

    /// Sends libvirtd a call under a random serial, which the reply has exchanged for the original.
    /// With a serial that it knew, a caller could pass off the reply to another call as this one's.
    fn ask(
        self: &Arc<Self>,
        mut call: Message,
        on_reply: impl FnOnce(&Arc<Self>, Message) + Send + 'static,
    ) {
        let serial = std::mem::replace(&mut call.serial, rand::random());
        let on_reply: OnReply =
            Box::new(move |this, reply| on_reply(this, Message { serial, ..reply }));
        let mut awaited = self.awaited.lock();
        let Some(open) = awaited.as_mut() else {
            drop(awaited);
            return on_reply(self, gone(call.procedure));
        };
        open.insert((call.procedure.number, call.serial), on_reply);
        drop(awaited);
        self.libvirtd.send(&call, &[]);
    }

    fn refuse(&self, call: &Message, refusal: Refusal, why: &str) {
        self.reply(call, 1, refusal.encode(why));
    }

    fn reply(&self, &Message { procedure, serial, .. }: &Message, status: u32, body: Encoder) {
        let reply =
            Message { procedure, kind: Message::REPLY, serial, status, body: body.finish() };
        self.caller.send(&reply, &[]);
    }

    /// Has `work` answer a call on a thread of its own. With no thread to be had only that call fails,
    /// since the caller may be waiting for a committed move on the same connection.
    fn serve(
        self: &Arc<Self>,
        call: Message,
        work: impl FnOnce(&Arc<Self>, Message) + Send + 'static,
    ) {
        match Reserved::new("call") {
            Ok(thread) => self.run_on(thread, move |this| work(this, call)),
            Err(error) => self.refuse(&call, Refusal::Failed, &format!("decant's proxy {error}")),
        }
    }

    fn run_on(self: &Arc<Self>, thread: Reserved, work: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let this = self.clone();
        thread.run(move || work(&this));
    }
}

/// The reply to a call that libvirtd will never answer. Nova would take `Invalid` for a move's success.
fn gone(procedure: Procedure) -> Message {
    let body = Refusal::Failed.encode(GONE).finish();
    Message { procedure, kind: Message::REPLY, serial: 0, status: 1, body }
}
