//! Puts a [write-back cache](decant_protocol::write_back) between a VMM's NBD client and the relay. The
//! relay's two threads read its [`Requests`] and write its [`Replies`], in place of the VMM's socket.

use std::io::{self, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_protocol::relay::MAX_BODY_BYTES;
use decant_protocol::write_back::nbd::{self, MAGIC_BYTES, Request};
use decant_protocol::write_back::{MAX_CLUSTER_BYTES, WriteBack};
use parking_lot::{Condvar, Mutex};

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
    on_answer: Condvar,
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
            on_answer: Condvar::new(),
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

    /// Gives a request's cookie. If it has to wait, this does so only if it `may_wait`.
    fn admit(&self, request: &Request, may_wait: bool) -> io::Result<Option<u64>> {
        let mut machine = self.machine.lock();
        loop {
            match machine.as_mut().ok_or(io::ErrorKind::BrokenPipe)?.admit(request, self.now()) {
                None if may_wait => self.on_answer.wait(&mut machine),
                cookie => return Ok(cookie),
            }
        }
    }

    /// Nothing is promised from now on. A loss is reported under the lock, so that nobody takes the cache
    /// for settled before that.
    fn end(&self, why: Option<String>) {
        let mut machine = self.machine.lock();
        if machine.take().is_some_and(|machine| machine.is_broken()) {
            (self.on_broken)(why);
        }
        self.on_answer.notify_all();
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

    /// Takes one step, and gives how many bytes that has put in `into`. `None` if it would have to wait, and
    /// may not.
    fn advance(&mut self, into: &mut [u8], may_wait: bool) -> io::Result<Option<usize>> {
        let buffered = if may_wait { usize::MAX } else { self.client.buffer().len() };
        let mut bytes = 0;
        if let Some(request) = &self.request {
            let Some(cookie) = self.cache.admit(request, may_wait)? else { return Ok(None) };
            nbd::set_cookie(&mut self.header, cookie);
            (self.request, self.cookie) = (None, Some(cookie));
        } else if !self.header.is_empty() {
            bytes = self.header.as_slice().read(into)?;
            self.header.drain(..bytes);
        } else if self.payload_bytes > 0 && buffered > 0 {
            let wanted = self.payload_bytes.min(into.len());
            bytes = self.client.read(&mut into[..wanted])?;
            if bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.payload_bytes -= bytes;
        } else if self.payload_bytes == 0 && buffered >= HEADER_BYTES {
            self.read_header()?;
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
        cache.on_answer.notify_all();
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
