//! One caller's connection, and its own connection to libvirtd.
//!
//! The proxy serves no call that libvirtd has not just allowed on that connection. Where the call is
//! harmless, libvirtd gets the call itself. Otherwise it gets a *probe*, which needs the same right
//! and changes nothing. If the probe is refused, libvirtd gets the call too, and refuses that in its
//! own words.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use decant_api::MigrationId;
use decant_api::proxy::{Ending, Order, Outcome, Progress, Steer, Unserved};
use decant_libvirt::Uuid;
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Encoder};
use decant_threads::Reserved;
use parking_lot::{Condvar, Mutex};

use crate::call::{self, Call, Handle};
use crate::caller::{Caller, Notes, OpenMove};
use crate::channel::Channel;
use crate::job::{Job, Jobs, Status};
use crate::limits::{Admission, Slot, Slots};
use crate::replies::{self, Event, Refusal};

/// `MigrateGetMaxSpeed`, which needs the right to migrate the domain.
const PROBE: Procedure = Procedure::remote(242);

/// `MigrateConfirm3Params`.
const CONFIRM: Procedure = Procedure::remote(307);

/// Each holds a call and a thread. As libvirtd's `max_client_requests`.
const MAX_PROBES: usize = 5;

const PING: Procedure = Procedure { program: 0x6b65_6570, number: 1 };
const PONG: Procedure = Procedure { number: 2, ..PING };

/// Nova polls twice a second, unless it waits for its database.
const POLL_TIMEOUT: Duration = Duration::from_secs(30);
/// libvirt's client drops the replies that it has not read when its connection closes.
const LINGER: Duration = Duration::from_secs(1);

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
    /// The caller's moves that libvirtd makes, and can commit, until the agent has judged its reply.
    escorted: Mutex<BTreeMap<MigrationId, OpenMove>>,
    /// The domains that the caller has polled, and heard no end of. Nova then polls again.
    polled: Mutex<BTreeSet<Uuid>>,
}

impl Session {
    /// Returns when the caller's connection has ended.
    pub fn run(caller: UnixStream, libvirtd: UnixStream, jobs: Arc<Jobs>, admission: Admission) {
        Self::new(Caller::new(caller), libvirtd, jobs).relay(&admission.large_messages)
    }

    /// Serves a dead proxy's caller as if libvirtd had gone, until it has heard the end of its moves.
    pub fn take_over(caller: UnixStream, file: File, jobs: Arc<Jobs>) -> std::io::Result<()> {
        let notes = Notes::read(&file)?;
        let caller = Caller::inherit(caller, notes.clone(), file);
        let this = Self::new(caller, UnixStream::pair()?.0, jobs);
        this.awaited.lock().take();
        let (moves, calls) = notes.split();
        moves.into_iter().for_each(|it| this.adopt(it));
        calls.into_iter().for_each(|call| this.on_message(call, &[], None));
        this.relay(&Slots::new(1));
        Ok(())
    }

    /// Has the agent say how a move ends, since whoever was to answer its call has died.
    fn adopt(self: &Arc<Self>, (domain, id, call): OpenMove) {
        if self.caller.has_completed(id) {
            let spare = self.keep_spare(domain, id);
            call.iter().for_each(|call| self.answer(&Outcome::Completed, call));
            return spare.on_answered();
        }
        let Ok(thread) = Reserved::new("adopted") else { return self.caller.close() };
        let Some(job) = self.jobs.reopen(domain, id) else { return self.caller.close() };
        self.own_jobs.lock().iter_mut().for_each(|own| _ = own.insert(domain, job.clone()));
        self.run_on(thread, move |this| {
            let outcome = job.follow(None, |_| {});
            this.jobs.close(domain);
            call.iter().for_each(|call| this.answer(&outcome, call));
            job.on_answered();
            tracing::info!(%id, ?outcome, "a migration ended that had outlived its call's server");
        });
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
            escorted: Mutex::default(),
            polled: Mutex::default(),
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
            None => self.pass_on(&message, descriptors),
        }
    }

    /// Sees to it that the caller hears how the move ends, even if the proxy dies.
    fn insure(self: &Arc<Self>, domain: Uuid, id: MigrationId, call: &Message) {
        let insured = Reserved::new("stand-by").map_err(std::io::Error::other).and_then(|thread| {
            let Some(descriptors) = self.caller.on_move(domain, id, call.serial)? else {
                return Ok(());
            };
            self.run_on(thread, move |this| {
                this.jobs.agent.keep_standing_by(&descriptors, || this.own_jobs.lock().is_some())
            });
            Ok(())
        });
        if let Err(error) = insured {
            tracing::warn!(%error, "this caller would not outlive the proxy");
        }
    }

    /// Cancels the caller's moves. If it is too late for one, the caller keeps its connection until
    /// it has heard the end of them all, or it would record the guest on the wrong host.
    fn outlive_libvirtd(self: &Arc<Self>) {
        // First, so that no poll finds both libvirtd and its job missing.
        let escorted = std::mem::take(&mut *self.escorted.lock());
        escorted.into_values().for_each(|it| self.adopt(it));
        let awaited = self.awaited.lock().take();
        let own = Vec::from_iter(self.own_jobs.lock().iter().flat_map(BTreeMap::values).cloned());
        if own.iter().filter(|job| !job.abandon()).count() == 0 {
            return;
        }
        for ((number, _), on_reply) in awaited.into_iter().flatten() {
            on_reply(self, gone(Procedure::remote(number)));
        }
        // The thread that waits for one of these may be the one that polls.
        let unanswered = std::mem::take(&mut *self.unanswered.lock());
        for (serial, procedure) in unanswered {
            self.caller.send(&Message { serial, ..gone(procedure) }, &[]);
        }
        own.iter().for_each(|job| job.await_answer());
        let is_awaited = |own: &mut Option<BTreeMap<_, Arc<Job>>>| {
            own.iter().flatten().any(|(_, job)| job.is_polled())
        };
        self.own_job_removed.wait_while_for(&mut self.own_jobs.lock(), is_awaited, POLL_TIMEOUT);
        std::thread::sleep(LINGER);
    }

    /// Sends libvirtd a message, or answers in its place once it has gone.
    fn pass_on(&self, message: &Message, descriptors: &[OwnedFd]) {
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

    /// Gives what is to be passed on.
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
                && let Some(status) = self.jobs.find(handle.domain.uuid).and_then(|it| it.status())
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
        // If libvirtd died over the probe, an earlier move's success would answer this one's polls.
        if let Call::Perform(Handle { domain, .. }, ..) = &call
            && let Some(spare) = self.own_job(domain.uuid).filter(|it| it.is_spare())
        {
            self.forget(domain.uuid, &spare);
        }
        let job = match &call {
            Call::JobStats(uuid) | Call::JobInfo(uuid) => {
                self.own_job(*uuid).filter(|it| !it.is_spare()).or(self.jobs.find(*uuid))
            }
            Call::Perform(it, ..) | Call::Steer(it, _) | Call::Resume(it) => {
                self.jobs.find(it.domain.uuid)
            }
            Call::Subscribe { .. } | Call::Unsubscribe(_) => None,
        };
        match (call, job) {
            (Call::Perform(handle, order, unserved), None) => {
                self.probe(&handle.clone(), (message, slot), move |this, call, bandwidth| {
                    match order {
                        Ok(order) => {
                            let bandwidth = order.bandwidth.or(bandwidth);
                            this.perform(&handle, Order { bandwidth, ..order }, unserved, &call)
                        }
                        Err(why) => this.decline(&handle, &why, unserved, &call),
                    }
                })
            }
            // While the agent is away, libvirt has no job that would keep these from a guest that
            // has been handed over.
            (Call::Perform(handle, ..) | Call::Resume(handle), Some(_)) => {
                self.probe(&handle, (message, slot), |this, call, _| {
                    this.refuse(&call, Refusal::Invalid, BUSY)
                })
            }
            (Call::Steer(handle, Steer::StartPostcopy), Some(job)) => self.probe(
                &handle,
                (message, slot),
                move |this, call, _| match job.allows_postcopy {
                    true => this.steer(&job, Steer::StartPostcopy, &call),
                    false => {
                        let why = "switching to post-copy requires migration to be started with \
                                   VIR_MIGRATE_POSTCOPY flag";
                        this.refuse(&call, Refusal::Invalid, why)
                    }
                },
            ),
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
            (Call::JobStats(uuid), Some(job)) => {
                self.report(uuid, job, message, replies::job_stats)
            }
            (Call::JobInfo(uuid), Some(job)) => self.report(uuid, job, message, replies::job_info),
            (Call::JobStats(uuid), None) => self.poll(uuid, message, replies::job_stats),
            (Call::JobInfo(uuid), None) => self.poll(uuid, message, replies::job_info),
            (Call::Subscribe { event, domain }, _) => self.ask(message, move |this, reply| {
                if let (0, Ok(callback)) = (reply.status, Decoder::new(&reply.body).u32()) {
                    this.callbacks.lock().insert(callback, (event, domain));
                }
                this.caller.send(&reply, &[]);
            }),
            (Call::Unsubscribe(callback), _) => {
                self.callbacks.lock().remove(&callback);
                self.pass_on(&message, &[]);
            }
            (_, None) => self.pass_on(&message, &[]),
        }
    }

    fn perform(
        self: &Arc<Self>,
        handle: &Handle,
        order: Order,
        unserved: Option<Box<Unserved>>,
        call: &Message,
    ) {
        let (uuid, vm) = (handle.domain.uuid, &handle.domain.name);
        let Some(job) = self.jobs.open(uuid, order.allows_postcopy) else {
            return self.refuse(call, Refusal::Invalid, BUSY);
        };
        if self.own_jobs.lock().as_mut().map(|own| own.insert(uuid, job.clone())).is_none() {
            return self.jobs.close(uuid);
        }
        // libvirtd may have gone since the probe, and this job was then not among those abandoned.
        if self.awaited.lock().is_none() {
            job.abandon();
        }
        self.insure(uuid, job.id, call);
        let mut told = Progress::default();
        let outcome = job.run(order, |progress| self.announce(handle, &mut told, progress));
        self.jobs.close(uuid);
        let mut spare = None;
        if outcome == Outcome::Completed && !job.is_polled() {
            // It may have fitted between two polls.
            spare = self.await_last_poll(uuid, job.id);
            if spare.is_none() {
                self.forget(uuid, &job);
            }
        } else if job.status().is_none() {
            self.forget(uuid, &job);
        }
        match &outcome {
            Outcome::Declined(why) => self.decline(handle, why, unserved, call),
            outcome => {
                self.answer(outcome, call);
                tracing::info!(vm, id = %job.id, ?outcome, "a migration ended");
            }
        }
        spare.iter().chain([&job]).for_each(|it| it.on_answered());
    }

    /// Keeps a completed move for a caller that will poll it once more, and go by that poll alone.
    fn await_last_poll(&self, domain: Uuid, id: MigrationId) -> Option<Arc<Job>> {
        // Held, so that an answer to a poll either comes first, or finds the spare.
        let mut polled = self.polled.lock();
        polled.remove(&domain).then(|| self.keep_spare(domain, id))
    }

    fn keep_spare(&self, domain: Uuid, id: MigrationId) -> Arc<Job> {
        let spare = self.jobs.spare(id);
        self.caller.on_completed(domain, id);
        self.own_jobs.lock().iter_mut().for_each(|own| _ = own.insert(domain, spare.clone()));
        spare
    }

    fn answer(&self, outcome: &Outcome, call: &Message) {
        match outcome {
            // The reply is a cookie, which a caller that migrates peer to peer ignores.
            Outcome::Completed => self.reply(call, 0, Encoder::default().bytes([])),
            Outcome::Performed(cookie) => self.reply(call, 0, Encoder::default().bytes(cookie)),
            Outcome::Cancelled => {
                self.refuse(call, Refusal::Aborted, "migration out: canceled by client")
            }
            Outcome::Failed(why) | Outcome::Declined(why) => {
                self.refuse(call, Refusal::Failed, why)
            }
        }
    }

    fn own_job(&self, domain: Uuid) -> Option<Arc<Job>> {
        self.own_jobs.lock().as_ref()?.get(&domain).cloned()
    }

    fn forget(&self, domain: Uuid, job: &Job) {
        self.caller.forget_move(job.id);
        let mut own = self.own_jobs.lock();
        own.iter_mut().for_each(|own| own.retain(|uuid, it| (*uuid, it.id) != (domain, job.id)));
        self.own_job_removed.notify_all();
    }

    fn decline(
        self: &Arc<Self>,
        handle: &Handle,
        why: &str,
        unserved: Option<Box<Unserved>>,
        call: &Message,
    ) {
        tracing::warn!(vm = handle.domain.name, why, "leaving a migration to libvirt");
        // Polls are of this migration from now on, and not of an earlier one.
        self.own_job(handle.domain.uuid).iter().for_each(|it| self.forget(handle.domain.uuid, it));
        match unserved {
            Some(unserved) => self.escort(handle, *unserved, call.clone()),
            None => self.pass_on(call, &[]),
        }
    }

    /// Has libvirtd make a migration once the agent has consented, and lets the agent judge the reply.
    fn escort(self: &Arc<Self>, handle: &Handle, unserved: Unserved, mut call: Message) {
        let id = MigrationId(rand::random());
        // Any other move commits only in the caller's own Finish, so it may fail with libvirtd.
        let is_peer_to_peer = unserved.uri.is_some();
        let is_followed = is_peer_to_peer || unserved.allows_postcopy;
        // Only a caller that is not peer to peer has a cookie from its destination.
        let has_begun = unserved.destination.is_some();
        let refuse = |call: Message, why: String| match has_begun {
            true => self.cancel_and_refuse(handle, call, why),
            false => self.refuse(&call, Refusal::Failed, &why),
        };
        let consent =
            self.jobs.agent.ask_consent(id, unserved).and_then(|(escorted, connection)| {
                let paused = escorted.arrives_paused.then(|| call::leave_paused(&mut call));
                paused.transpose().map(|_| (escorted, connection)).map_err(|it| it.to_string())
            });
        let (escorted, connection) = match consent {
            Ok(consent) => consent,
            Err(why) => {
                tracing::warn!(vm = handle.domain.name, why, "refusing a migration");
                return refuse(call, why);
            }
        };
        let Ok(thread) = Reserved::new("escort") else {
            return refuse(call, "decant's proxy cannot start a thread".into());
        };
        let domain = handle.domain.uuid;
        self.insure(domain, id, &call);
        if is_followed {
            let header = Message { body: Vec::new(), ..call };
            self.escorted.lock().insert(id, (domain, id, Some(header)));
        }
        self.ask(call, move |this, reply| {
            if is_followed && !this.escorted.lock().contains_key(&id) {
                return;
            }
            this.run_on(thread, move |this| {
                let has_succeeded = reply.status == 0;
                let ending = this.jobs.agent.conclude(id, has_succeeded, escorted);
                let mut open = this.escorted.lock();
                // libvirtd has died meanwhile, so the adopted job answers.
                if is_followed && open.remove(&id).is_none() {
                    return;
                }
                let has_moved =
                    ending == Ending::Moved || ending == Ending::AsReplied && has_succeeded;
                let spare = if has_moved && is_peer_to_peer {
                    this.await_last_poll(domain, id)
                } else {
                    None
                };
                drop(open);
                match ending {
                    Ending::Moved if !has_succeeded => {
                        this.reply(&reply, 0, Encoder::default().bytes([]))
                    }
                    Ending::Moved | Ending::AsReplied => this.caller.send(&reply, &[]),
                    Ending::Failed(why) => this.refuse(&reply, Refusal::Failed, &why),
                }
                match spare {
                    Some(spare) => spare.on_answered(),
                    None => this.caller.forget_move(id),
                }
                drop(connection);
            })
        });
    }

    /// Ends the job that the caller's Begin has opened. A failed Perform does, so no Confirm will come.
    fn cancel_and_refuse(self: &Arc<Self>, handle: &Handle, call: Message, why: String) {
        // No parameters, cookie or flags, and cancelled.
        let body = handle.domain.encode().u32(0).bytes([]).u32(0).u32(1).finish();
        let confirm =
            Message { procedure: CONFIRM, kind: Message::CALL, serial: 0, status: 0, body };
        self.ask(confirm, move |this, _| this.refuse(&call, Refusal::Failed, &why));
    }

    fn steer(&self, job: &Job, steer: Steer, call: &Message) {
        match (job.steer(steer), steer) {
            (Err(why), Steer::Cancel | Steer::StartPostcopy) => {
                self.refuse(call, Refusal::Invalid, &why)
            }
            (Err(why), _) => self.refuse(call, Refusal::Failed, &why),
            (Ok(()), _) => self.reply(call, 0, Encoder::default()),
        }
    }

    /// Puts the engine's figures into libvirtd's reply. The job's own caller gets them even once the
    /// source's QEMU is gone, from which it would conclude that the move had succeeded.
    fn report(
        self: &Arc<Self>,
        domain: Uuid,
        job: Arc<Job>,
        call: Message,
        encode: fn(&Status) -> Encoder,
    ) {
        let is_own = self.own_job(domain).is_some_and(|it| it.id == job.id);
        if is_own {
            job.on_polled();
            self.polled.lock().insert(domain);
        }
        self.ask(call, move |this, reply| {
            let Some(status) = job.status().filter(|_| reply.status == 0 || is_own) else {
                return this.caller.send(&reply, &[]);
            };
            if status.outcome.is_some() {
                this.polled.lock().remove(&domain);
                this.forget(domain, &job);
            }
            this.reply(&reply, 0, encode(&status));
        });
    }

    /// Passes on a poll of libvirt's own move. If libvirtd dies first, the adopted job answers it, since
    /// at an error Nova would record the source.
    fn poll(self: &Arc<Self>, domain: Uuid, call: Message, encode: fn(&Status) -> Encoder) {
        let was_over = self.own_job(domain).is_some_and(|it| it.is_spare());
        self.ask(call, move |this, reply| {
            let has_died = this.awaited.lock().is_none();
            if let Some(job) = this.own_job(domain).filter(|_| has_died) {
                return this.report(domain, job, reply, encode);
            }
            // Once the guest has left, libvirtd answers with an error.
            let is_last = was_over || reply.status != 0;
            match is_last {
                true => this.polled.lock().remove(&domain),
                false => this.polled.lock().insert(domain),
            };
            this.caller.send(&reply, &[]);
            if let Some(spare) = this.own_job(domain).filter(|it| is_last && it.is_spare()) {
                this.forget(domain, &spare);
            }
        });
    }

    /// Sends the events for what has happened since the caller was `told`.
    fn announce(&self, handle: &Handle, told: &mut Progress, now: &Progress) {
        let rounds = (told.round + 1..=now.round).map(Event::Iteration);
        let postcopy = (now.is_postcopy && !told.is_postcopy).then_some(Event::Postcopy);
        told.round = told.round.max(now.round);
        told.is_postcopy |= now.is_postcopy;
        for event in rounds.chain(postcopy) {
            let callbacks = self.callbacks.lock().clone();
            for (callback, (id, domain)) in callbacks {
                if id == event.id() && domain.is_none_or(|it| it == handle.domain.uuid) {
                    self.caller.send(&event.encode(callback, handle), &[]);
                }
            }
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
                        serve(this, call, call::bandwidth(mib))
                    }
                    _ => this.pass_on(&call, &[]),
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
