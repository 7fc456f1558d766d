//! One caller's connection, and its own connection to libvirtd.
//!
//! The proxy serves no call that libvirtd has not just allowed on that connection. Where the call is
//! harmless, libvirtd gets the call itself. Otherwise it gets a *probe*, which needs the same right
//! and changes nothing. If the probe is refused, libvirtd gets the call too, and refuses that in its
//! own words.

use std::collections::BTreeMap;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use decant_api::proxy::{Order, Outcome, Progress, Steer};
use decant_libvirt::Uuid;
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Encoder};
use parking_lot::Mutex;

use crate::call::{self, Call, Handle};
use crate::channel::Channel;
use crate::job::{Job, Jobs, Status};
use crate::replies::{self, Event, Refusal};

/// `MigrateGetMaxSpeed`, which needs the right to migrate the domain.
const PROBE: Procedure = Procedure::remote(242);

const BUSY: &str = "decant is migrating the domain";

/// What to do with libvirtd's reply. It runs on the thread that reads libvirtd.
type OnReply = Box<dyn FnOnce(&Arc<Session>, Message) + Send>;

pub struct Session {
    caller: Channel,
    libvirtd: Channel,
    jobs: Arc<Jobs>,
    /// By procedure and serial.
    awaited: Mutex<BTreeMap<(u32, u32), OnReply>>,
    /// The event and the domain of each callback that libvirtd has accepted, by its ID.
    callbacks: Mutex<BTreeMap<u32, (u32, Option<Uuid>)>>,
    /// The jobs that this caller started. `None` once it has gone.
    own_jobs: Mutex<Option<Vec<Arc<Job>>>>,
}

impl Session {
    /// Returns when either end has hung up.
    pub fn run(caller: UnixStream, libvirtd: UnixStream, jobs: Arc<Jobs>) {
        let this = Arc::new(Self {
            caller: Channel::new(caller),
            libvirtd: Channel::new(libvirtd),
            jobs,
            awaited: Mutex::default(),
            callbacks: Mutex::default(),
            own_jobs: Some(Vec::new()).into(),
        });
        this.spawn(|this| {
            while let Ok((message, descriptors)) = this.libvirtd.receive() {
                if let Some(message) = this.on_libvirtd(message) {
                    this.caller.send(&message, &descriptors);
                }
            }
            this.caller.close();
        });
        while let Ok((message, descriptors)) = this.caller.receive() {
            match Call::parse(&message) {
                Some(call) => this.on_call(call, message),
                None => this.libvirtd.send(&message, &descriptors),
            }
        }
        this.libvirtd.close();
        // Nobody is left to record where these guests went. After the commit they go all the same.
        let orphans = this.own_jobs.lock().take();
        orphans.into_iter().flatten().for_each(|job| _ = job.steer(Steer::Cancel));
    }

    /// Gives what is to be passed on.
    fn on_libvirtd(self: &Arc<Self>, mut message: Message) -> Option<Message> {
        let Procedure { number, .. } = message.procedure;
        if message.kind == Message::REPLY && message.procedure == Procedure::remote(number) {
            let on_reply = self.awaited.lock().remove(&(number, message.serial));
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
        Some(message)
    }

    fn on_call(&self, call: Call, message: Message) {
        let job = match &call {
            Call::JobStats(uuid) | Call::JobInfo(uuid) => self.jobs.find(*uuid),
            Call::Perform(it, _) | Call::Steer(it, _) | Call::Resume(it) => {
                self.jobs.find(it.domain.uuid)
            }
            Call::Subscribe { .. } | Call::Unsubscribe(_) => None,
        };
        match (call, job) {
            (Call::Perform(handle, order), None) => {
                self.probe(&handle.clone(), message, move |this, call, bandwidth| match order {
                    Ok(order) => {
                        let bandwidth = order.bandwidth.or(bandwidth);
                        this.perform(&handle, Order { bandwidth, ..order }, &call)
                    }
                    Err(why) => this.decline(&handle, &why, &call),
                })
            }
            // While the agent is away, libvirt has no job that would keep these from a guest that
            // has been handed over.
            (Call::Perform(handle, _) | Call::Resume(handle), Some(_)) => {
                self.probe(&handle, message, |this, call, _| {
                    this.refuse(&call, Refusal::Invalid, BUSY)
                })
            }
            (Call::Steer(handle, Steer::StartPostcopy), Some(job)) => {
                self.probe(&handle, message, move |this, call, _| match job.allows_postcopy {
                    true => this.steer(&job, Steer::StartPostcopy, &call),
                    false => {
                        let why = "switching to post-copy requires migration to be started with \
                                   VIR_MIGRATE_POSTCOPY flag";
                        this.refuse(&call, Refusal::Invalid, why)
                    }
                })
            }
            (Call::Steer(_, steer), Some(job)) => {
                self.ask(message, move |this, reply| match reply.status {
                    0 => this.spawn(move |this| this.steer(&job, steer, &reply)),
                    _ => this.caller.send(&reply, &[]),
                })
            }
            (Call::JobStats(_), Some(job)) => self.report(job, message, replies::job_stats),
            (Call::JobInfo(_), Some(job)) => self.report(job, message, replies::job_info),
            (Call::Subscribe { event, domain }, _) => self.ask(message, move |this, reply| {
                if let (0, Ok(callback)) = (reply.status, Decoder::new(&reply.body).u32()) {
                    this.callbacks.lock().insert(callback, (event, domain));
                }
                this.caller.send(&reply, &[]);
            }),
            (Call::Unsubscribe(callback), _) => {
                self.callbacks.lock().remove(&callback);
                self.libvirtd.send(&message, &[]);
            }
            (_, None) => self.libvirtd.send(&message, &[]),
        }
    }

    fn perform(&self, handle: &Handle, order: Order, call: &Message) {
        let (uuid, vm) = (handle.domain.uuid, &handle.domain.name);
        let Some(job) = self.jobs.open(uuid, order.allows_postcopy) else {
            return self.refuse(call, Refusal::Invalid, BUSY);
        };
        if self.own_jobs.lock().as_mut().map(|own| own.push(job.clone())).is_none() {
            return self.jobs.close(uuid);
        }
        let mut told = Progress::default();
        let outcome = job.run(order, |progress| self.announce(handle, &mut told, progress));
        if outcome != Outcome::Completed {
            job.await_last_poll();
        }
        self.jobs.close(uuid);
        self.own_jobs.lock().iter_mut().for_each(|own| own.retain(|it| it.id != job.id));
        match &outcome {
            Outcome::Declined(why) => return self.decline(handle, why, call),
            // The reply is a cookie, which a caller that migrates peer to peer ignores.
            Outcome::Completed => self.reply(call, 0, Encoder::default().bytes([])),
            Outcome::Cancelled => {
                self.refuse(call, Refusal::Aborted, "migration out: canceled by client")
            }
            Outcome::Failed(why) => self.refuse(call, Refusal::Failed, why),
        }
        tracing::info!(vm, id = %job.id, ?outcome, "a migration ended");
    }

    fn decline(&self, handle: &Handle, why: &str, call: &Message) {
        tracing::warn!(vm = handle.domain.name, why, "leaving a migration to libvirt");
        self.libvirtd.send(call, &[]);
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
    fn report(&self, job: Arc<Job>, call: Message, encode: fn(&Status) -> Encoder) {
        self.ask(call, move |this, reply| {
            let is_own = this.own_jobs.lock().iter().flatten().any(|it| it.id == job.id);
            let Some(status) = job.status().filter(|_| reply.status == 0 || is_own) else {
                return this.caller.send(&reply, &[]);
            };
            this.reply(&reply, 0, encode(&status));
            if is_own {
                job.on_polled(&status);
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
    /// also given the domain's bandwidth limit.
    fn probe(
        &self,
        handle: &Handle,
        call: Message,
        serve: impl FnOnce(&Self, Message, Option<u64>) + Send + 'static,
    ) {
        let body = handle.domain.encode().u32(0).finish();
        let probe = Message { procedure: PROBE, kind: Message::CALL, serial: 0, status: 0, body };
        self.ask(probe, |this, reply| {
            this.spawn(move |this| match (reply.status, Decoder::new(&reply.body).u64()) {
                (0, Ok(mib)) => serve(this, call, call::bandwidth(mib)),
                _ => this.libvirtd.send(&call, &[]),
            })
        });
    }

    /// Sends libvirtd a call under a random serial, which the reply has exchanged for the original.
    /// With a serial that it knew, a caller could pass off the reply to another call as this one's.
    fn ask(&self, mut call: Message, on_reply: impl FnOnce(&Arc<Self>, Message) + Send + 'static) {
        let serial = std::mem::replace(&mut call.serial, rand::random());
        let on_reply: OnReply =
            Box::new(move |this, reply| on_reply(this, Message { serial, ..reply }));
        self.awaited.lock().insert((call.procedure.number, call.serial), on_reply);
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

    /// With no thread to be had, this caller loses its connection, and others keep theirs.
    fn spawn(self: &Arc<Self>, work: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let this = self.clone();
        if let Err(error) = std::thread::Builder::new().spawn(move || work(&this)) {
            tracing::warn!(%error, "cannot serve a caller");
            self.caller.close();
        }
    }
}
