//! A proxy that shows a test each frame, and passes it on when the test lets it.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::thread;

use decant_memory::fastest_widelz;
use decant_protocol::compression::{Codec, Decompressor};
use decant_protocol::frame::{HEADER_BYTES, Header, Kind};
use decant_protocol::handshake::{self, Hello, Lane, Reply};
use decant_protocol::message::{self, ToDestination};
use decant_protocol::pages::{Fill, Pages};
use decant_protocol::{PAGE_BYTES, Page};
use parking_lot::Mutex;

use crate::pair::Flag;

/// What [`Frame::copy_of`] gives for a page that goes as a delta.
pub const DELTA: u8 = 0xde;

/// A frame on its way.
pub struct Frame {
    /// Connections are numbered in the order in which they were made.
    pub connection: usize,
    pub lane: Lane,
    pub header: Header,
    /// Changing it damages the frame.
    pub body: Vec<u8>,
    /// Made before the tap sees the frame, so that the checksum shows any damage that it does.
    sealed: [u8; HEADER_BYTES],
}

/// What becomes of a frame.
pub enum Fate {
    Pass,
    /// It is overtaken by what follows it, and passes once the flag is raised.
    Deferred(Flag),
    /// It is lost, with its connection.
    Reset,
    /// It is lost, and so is all that follows in its direction, as when TCP cannot get a packet through.
    Stall,
    /// It is lost, and so is all that follows in either direction. Neither end is told.
    BlackHole,
}

impl Frame {
    /// The byte that this frame says `page` is full of, if it carries a copy.
    pub fn copy_of(&self, page: Page) -> Option<u8> {
        self.copies().into_iter().find(|copy| copy.0 == page).map(|copy| copy.1)
    }

    /// Each page that it carries a copy of, with that byte.
    pub fn copies(&self) -> Vec<(Page, u8)> {
        let mut decompressor = Decompressor::new(fastest_widelz());
        let body = match self.codec() {
            Some(codec) => decompressor.decompress(codec, &self.body).unwrap(),
            None if self.header.kind == Kind::Pages => &self.body,
            None => return Vec::new(),
        };
        let pages = Pages::parse(body, self.header.round, u32::MAX).unwrap();
        let copies = pages.runs().flat_map(|(run, data)| {
            run.span.pages().enumerate().filter_map(move |(place, page)| match run.fill {
                Fill::Data => Some((page, data[place * PAGE_BYTES])),
                Fill::Zero => Some((page, 0)),
                Fill::Delta => Some((page, DELTA)),
                Fill::Keep => None,
            })
        });
        copies.collect()
    }

    pub fn codec(&self) -> Option<Codec> {
        Codec::of(self.header.kind)
    }

    /// Has it go on as the source would have sent it without compression.
    pub fn decompress(&mut self) {
        if let Some(codec) = self.codec() {
            self.body =
                Decompressor::new(fastest_widelz()).decompress(codec, &self.body).unwrap().to_vec();
            self.header.kind = Kind::Pages;
            self.sealed = self.header.seal(&self.body);
        }
    }

    /// Whether it answers a fetch. Every other frame of pages is a batch, which is acknowledged.
    pub fn is_answer(&self) -> bool {
        (self.header.kind == Kind::Pages || self.codec().is_some()) && self.header.batch.0 == 0
    }

    pub fn is_greeting(&self) -> bool {
        self.header.kind == Kind::Handshake
    }

    /// Whether it carries the contents of any page, and not only markers.
    pub fn has_data(&self) -> bool {
        self.codec().is_some() || (self.header.kind == Kind::Pages && self.body.len() > PAGE_BYTES)
    }

    pub fn message(&self) -> Option<ToDestination> {
        (self.header.kind == Kind::Message).then(|| message::decode(&self.body).unwrap())
    }
}

/// Decides a frame's fate. It runs on a thread of that connection and direction, so it may wait.
pub trait Tap: Fn(&mut Frame) -> Fate + Send + Sync + 'static {}

impl<T: Fn(&mut Frame) -> Fate + Send + Sync + 'static> Tap for T {}

/// Gives the address to send to. `tap` sees the source's frames, and `back` the destination's.
pub fn start(to: SocketAddr, tap: impl Tap, back: impl Tap) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, taps) = (listener.local_addr().unwrap(), Arc::new((tap, back)));
    thread::spawn(move || {
        for (number, source) in listener.incoming().flatten().enumerate() {
            let (destination, taps) = (TcpStream::connect(to).unwrap(), taps.clone());
            thread::spawn(move || Relay::new(number).run(&source, &destination, &taps.0, &taps.1));
        }
    });
    address
}

pub fn pass(_: &mut Frame) -> Fate {
    Fate::Pass
}

/// Gives an address at which the destination passes for a release that lacks `feature`.
pub fn without(feature: &'static str, to: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut source in listener.incoming().flatten() {
            let mut destination = TcpStream::connect(to).unwrap();
            thread::spawn(move || {
                let (header, hello) = read_frame(&source)?;
                destination.write_all(&[&header.seal(&hello)[..], &hello].concat())?;
                let (header, reply) = read_frame(&destination)?;
                let mut reply: Reply = handshake::decode(&reply).unwrap();
                reply.iter_mut().for_each(|format| assert!(format.offers.remove(feature)));
                let reply = handshake::encode(&reply);
                source.write_all(&[&header.seal(&reply)[..], &reply].concat())?;
                thread::scope(|scope| {
                    for (mut from, mut to) in [(&source, &destination), (&destination, &source)] {
                        scope.spawn(move || {
                            _ = to.set_nodelay(true).and_then(|()| io::copy(&mut from, &mut to));
                            _ = to.shutdown(Shutdown::Both);
                        });
                    }
                });
                io::Result::Ok(())
            });
        }
    });
    address
}

fn read_frame(mut from: &TcpStream) -> io::Result<(Header, Vec<u8>)> {
    let mut sealed = [0; HEADER_BYTES];
    from.read_exact(&mut sealed)?;
    let expected = Header::open(sealed, &Kind::ALL).unwrap();
    let mut body = vec![0; expected.body_bytes];
    from.read_exact(&mut body)?;
    Ok((expected.header, body))
}

/// One connection through the proxy.
struct Relay {
    number: usize,
    /// Known from the source's greeting on.
    lane: OnceLock<Lane>,
    black_hole: Flag,
}

impl Relay {
    fn new(number: usize) -> Self {
        Self { number, lane: OnceLock::new(), black_hole: Flag::default() }
    }

    fn run(&self, source: &TcpStream, destination: &TcpStream, tap: &impl Tap, back: &impl Tap) {
        let hang_up = || {
            if !self.black_hole.is_raised() {
                _ = [source, destination].map(|socket| socket.shutdown(Shutdown::Both));
            }
        };
        [source, destination].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
        thread::scope(|scope| {
            scope.spawn(|| {
                _ = self.forward(destination, source, back);
                hang_up();
            });
            _ = self.forward(source, destination, tap);
            hang_up();
        });
    }

    fn forward(&self, from: &TcpStream, to: &TcpStream, tap: &impl Tap) -> io::Result<()> {
        let to = Arc::new(Mutex::new(to.try_clone()?));
        loop {
            let (header, body) = read_frame(from)?;
            if self.black_hole.is_raised() {
                continue;
            }
            let sealed = header.seal(&body);
            let lane = *self.lane.get_or_init(|| handshake::decode::<Hello>(&body).unwrap().lane);
            let mut frame = Frame { connection: self.number, lane, header, body, sealed };
            let fate = tap(&mut frame);
            let bytes = [&frame.sealed[..], &frame.body].concat();
            match fate {
                Fate::Pass => to.lock().write_all(&bytes)?,
                Fate::Deferred(until) => {
                    let to = to.clone();
                    thread::spawn(move || {
                        until.wait("a deferred frame may pass");
                        _ = to.lock().write_all(&bytes);
                    });
                }
                Fate::Reset => return Ok(()),
                Fate::Stall => park(),
                Fate::BlackHole => {
                    self.black_hole.raise();
                    park()
                }
            }
        }
    }
}

fn park() -> ! {
    loop {
        thread::park();
    }
}
