//! Puts a [write-back cache](decant_protocol::write_back) between a VMM's NBD client and the relay. The
//! relay's two threads read its [`Requests`] and write its [`Replies`], in place of the VMM's socket.

use std::collections::VecDeque;
use std::io::{self, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_protocol::relay::MAX_BODY_BYTES;
use decant_protocol::write_back::nbd::{self, MAGIC_BYTES, Request};
use decant_protocol::write_back::{MAX_CLUSTER_BYTES, WriteBack};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

/// The longest header of a request.
const HEADER_BYTES: usize = 32;

/// Is called if a write is lost. It is given the reason, unless the client itself has ended the stream.
type OnBroken = dyn Fn(Option<String>) + Send + Sync;

/// The caches of one move.
#[derive(Default)]
pub struct Caches {
    /// Set once they are enabled.
    cluster_bytes: Mutex<Option<u64>>,
    all: Mutex<Vec<Weak<Cache>>>,
}

struct Cache {
    /// `None` once the stream has ended.
    machine: Mutex<Option<WriteBack>>,
    /// An `eventfd`, which is signalled when a request that waits may have its answer.
    on_answer: OwnedFd,
    is_awaited: AtomicBool,
    client: UnixStream,
    began: Instant,
    on_broken: Box<OnBroken>,
}

/// What the client sends, under our cookies.
pub struct Requests {
    cache: Arc<Cache>,
    client: BufReader<UnixStream>,
    has_sent_flags: bool,
    /// The message that is being passed on: its request until that is admitted, our cookie from then on, and
    /// what is left of its header and of its payload.
    request: Option<Request>,
    cookie: Option<u64>,
    header: Vec<u8>,
    payload_bytes: usize,
    /// What is left of a message that was parked. It goes before any that is yet to be admitted.
    unparked: VecDeque<u8>,
}

/// What follows a message.
enum Next {
    Unparked(Vec<u8>),
    /// These three concern the request whose header has been read.
    Admitted(u64),
    Park,
    AwaitAnswer,
    /// No header has been.
    Read {
        has_parked: bool,
    },
}

/// Takes what the server sends.
pub struct Replies {
    cache: Arc<Cache>,
    /// The start of a message.
    partial: Vec<u8>,
}

impl Caches {
    pub fn enable(&self, cluster_bytes: Option<u64>) {
        *self.cluster_bytes.lock() = cluster_bytes.or(Some(MAX_CLUSTER_BYTES));
    }

    /// A cache for the VMM's `client` socket, if they are enabled.
    pub fn add(
        &self,
        client: &UnixStream,
        on_broken: impl Fn(Option<String>) + Send + Sync + 'static,
    ) -> io::Result<Option<(Requests, Replies)>> {
        let Some(cluster_bytes) = *self.cluster_bytes.lock() else { return Ok(None) };
        let cache = Arc::new(Cache {
            machine: Some(WriteBack::new(cluster_bytes)).into(),
            on_answer: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            is_awaited: false.into(),
            client: client.try_clone()?,
            began: Instant::now(),
            on_broken: Box::new(on_broken),
        });
        let mut all = self.all.lock();
        all.retain(|cache| cache.strong_count() > 0);
        all.push(Arc::downgrade(&cache));
        let requests = Requests {
            cache: cache.clone(),
            client: BufReader::with_capacity(MAX_BODY_BYTES, client.try_clone()?),
            has_sent_flags: false,
            request: None,
            cookie: None,
            header: Vec::new(),
            payload_bytes: 0,
            unparked: VecDeque::new(),
        };
        Ok(Some((requests, Replies { cache, partial: Vec::new() })))
    }

    /// For how long a write that was answered early has waited, while its server has answered nothing.
    /// `None` if there is no such write. One that was lost has been reported by then.
    pub fn silence(&self) -> Option<Duration> {
        let all = Vec::from_iter(self.all.lock().iter().filter_map(Weak::upgrade));
        all.iter().filter_map(|cache| cache.machine.lock().as_ref()?.silence(cache.now())).max()
    }
}

impl Cache {
    fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// Passes an event to the machine, and sends the client what is then due.
    fn with<T>(&self, event: impl FnOnce(&mut WriteBack) -> io::Result<T>) -> io::Result<T> {
        let mut machine = self.machine.lock();
        let machine = machine.as_mut().ok_or(io::ErrorKind::BrokenPipe)?;
        let outcome = event(machine)?;
        // The lock keeps the replies whole and in order. A client that reads none holds it until its
        // socket is closed, but one that has at most 16 requests never fills that.
        (&self.client).write_all(&machine.take_replies()).map(|()| outcome)
    }

    /// Wakes the thread that reads the requests, if one of those waits.
    fn signal(&self) {
        if self.is_awaited.load(SeqCst) {
            _ = rustix::io::write(&self.on_answer, &1_u64.to_ne_bytes());
        }
    }

    /// Waits for a signal, and `with_client` also for bytes from the client. Says whether those have come.
    fn wait(&self, with_client: bool) -> io::Result<bool> {
        let mut sources =
            [PollFd::new(&self.on_answer, PollFlags::IN), PollFd::new(&self.client, PollFlags::IN)];
        poll(&mut sources[..=usize::from(with_client)], None)?;
        _ = rustix::io::read(&self.on_answer, &mut [0; 8]);
        Ok(!sources[1].revents().is_empty())
    }

    /// Nothing is promised from now on. A loss is reported under the lock, so that nobody takes the cache
    /// for settled before that.
    fn end(&self, why: Option<String>) {
        let mut machine = self.machine.lock();
        if machine.take().is_some_and(|machine| machine.is_broken()) {
            (self.on_broken)(why);
        }
        self.signal();
    }
}

impl Requests {
    fn read_header(&mut self) -> io::Result<()> {
        let mut magic = [0; MAGIC_BYTES];
        self.client.read_exact(&mut magic)?;
        self.header = magic.into();
        if std::mem::replace(&mut self.has_sent_flags, true) {
            self.header.resize(nbd::header_bytes(magic).map_err(io::Error::other)?, 0);
            self.client.read_exact(&mut self.header[MAGIC_BYTES..])?;
            (self.request, self.payload_bytes) =
                nbd::from_client(&self.header).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Between two messages: asks the machine what may go on next.
    fn next(&mut self) -> io::Result<Next> {
        let (cache, request) = (&self.cache, self.request.as_ref());
        cache.with(|machine| {
            let next = if let Some(message) = machine.unpark(cache.now()) {
                Next::Unparked(message)
            } else if let Some(request) = request {
                match machine.admit(request, cache.now()) {
                    Some(cookie) => Next::Admitted(cookie),
                    None if machine.can_park(request, self.payload_bytes) => Next::Park,
                    None => Next::AwaitAnswer,
                }
            } else {
                Next::Read { has_parked: machine.has_parked() }
            };
            // Under the lock, so that no answer falls between this look and the wait.
            cache
                .is_awaited
                .store(machine.has_parked() || matches!(next, Next::AwaitAnswer), SeqCst);
            Ok(next)
        })
    }

    /// Reads the rest of the request whose header has been read, and leaves it to the machine.
    fn park(&mut self) -> io::Result<()> {
        let request = self.request.take().expect("a header has been read");
        let (start, mut message) = (self.header.len(), std::mem::take(&mut self.header));
        message.resize(start + std::mem::take(&mut self.payload_bytes), 0);
        self.client.read_exact(&mut message[start..])?;
        self.cache.with(|machine| {
            machine.park(request, message);
            Ok(())
        })
    }

    /// Finds the next message to pass on, or gets nearer to one. Says no if it would have to wait, and may not.
    fn find_message(&mut self, may_wait: bool) -> io::Result<bool> {
        let buffered = self.client.buffer().len();
        match self.next()? {
            Next::Unparked(message) => self.unparked = message.into(),
            Next::Admitted(cookie) => {
                nbd::set_cookie(&mut self.header, cookie);
                (self.request, self.cookie) = (None, Some(cookie));
            }
            Next::Park if may_wait || buffered >= self.payload_bytes => self.park()?,
            Next::Read { .. } if buffered >= HEADER_BYTES => self.read_header()?,
            _ if !may_wait => return Ok(false),
            Next::Read { has_parked } => {
                if !has_parked || buffered > 0 || self.cache.wait(true)? {
                    self.read_header()?;
                }
            }
            Next::Park | Next::AwaitAnswer => _ = self.cache.wait(false)?,
        }
        Ok(true)
    }

    /// Takes one step, and gives how many bytes that has put in `into`. `None` if it would have to wait, and
    /// may not.
    fn advance(&mut self, into: &mut [u8], may_wait: bool) -> io::Result<Option<usize>> {
        let buffered = if may_wait { usize::MAX } else { self.client.buffer().len() };
        let mut bytes = 0;
        if !self.unparked.is_empty() {
            bytes = self.unparked.read(into)?;
        } else if self.request.is_some() || self.header.is_empty() && self.payload_bytes == 0 {
            if !self.find_message(may_wait)? {
                return Ok(None);
            }
        } else if !self.header.is_empty() {
            bytes = self.header.as_slice().read(into)?;
            self.header.drain(..bytes);
        } else if buffered > 0 {
            let wanted = self.payload_bytes.min(into.len());
            bytes = self.client.read(&mut into[..wanted])?;
            if bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.payload_bytes -= bytes;
        } else {
            return Ok(None);
        }
        if let Some(cookie) = self.cookie.take_if(|_| self.payload_bytes == 0) {
            self.cache.with(|machine| {
                machine.on_whole(cookie);
                Ok(())
            })?;
        }
        Ok(Some(bytes))
    }
}

impl Read for Requests {
    /// Waits only while it has nothing to give, since what it waits for may be the answer to that.
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < into.len() {
            match self.advance(&mut into[filled..], filled == 0) {
                Ok(Some(bytes)) => filled += bytes,
                Ok(None) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => {
                    self.cache.end(None);
                    return Err(error);
                }
            }
        }
        Ok(filled)
    }
}

impl Write for Replies {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Self { cache, partial } = self;
        partial.extend_from_slice(bytes);
        let taken = cache.with(|machine| {
            let mut start = 0;
            while let Some(length) =
                nbd::length_from_server(&partial[start..]).map_err(io::Error::other)?
                && let Some(message) = partial.get_mut(start..start + length)
            {
                machine.on_message(message, cache.now()).map_err(io::Error::other)?;
                start += length;
            }
            Ok(start)
        });
        if let Err(error) = &taken {
            // Any other kind is the client's socket's.
            cache.end((error.kind() == io::ErrorKind::Other).then(|| error.to_string()));
            partial.clear();
        }
        partial.drain(..taken?);
        cache.signal();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        self.cache.end(Some("its connection broke".into()));
    }
}
