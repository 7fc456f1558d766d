//! A proxy that shows a test each frame from the source, and passes it on when the test lets it.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use decant_protocol::compression::Codec;
use decant_protocol::frame::{HEADER_BYTES, Header, Kind};
use decant_protocol::handshake::{self, Hello, Lane, Reply};
use decant_protocol::message::{self, ToDestination};
use decant_protocol::pages::{Fill, Pages};
use decant_protocol::{PAGE_BYTES, Page};

use crate::guest::PAGES;
use crate::pair::Flag;

/// What [`Frame::copy_of`] gives for a page that goes as a delta.
pub const DELTA: u8 = 0xde;

/// A frame on its way to the destination.
pub struct Frame {
    pub lane: Lane,
    pub header: Header,
    /// Changing it damages the frame.
    pub body: Vec<u8>,
}

/// What becomes of a frame.
pub enum Fate {
    Pass,
    /// It is lost, with its connection.
    Reset,
    /// It is lost, and so is all that follows in either direction. Neither end is told.
    BlackHole,
}

impl Frame {
    /// The byte that this frame says `page` is full of, if it carries a copy.
    pub fn copy_of(&self, page: Page) -> Option<u8> {
        let mut codec = Codec::default();
        let body = match self.header.kind {
            Kind::Pages => &self.body,
            Kind::PackedPages => codec.unpack(&self.body).unwrap(),
            Kind::Handshake | Kind::Message => return None,
        };
        let pages = Pages::parse(body, self.header.round, PAGES).unwrap();
        let (run, data) = pages.runs().find(|(run, _)| run.span.pages().contains(&page))?;
        match run.fill {
            Fill::Data => Some(data[(page - run.span.start) as usize * PAGE_BYTES]),
            Fill::Zero => Some(0),
            Fill::Delta => Some(DELTA),
            Fill::Keep => None,
        }
    }

    /// Whether it carries the contents of any page, and not only markers.
    pub fn has_data(&self) -> bool {
        self.header.kind == Kind::PackedPages
            || (self.header.kind == Kind::Pages && self.body.len() > PAGE_BYTES)
    }

    pub fn message(&self) -> Option<ToDestination> {
        (self.header.kind == Kind::Message).then(|| message::decode(&self.body).unwrap())
    }
}

/// Gives the address to send to. `tap` runs on each connection's own thread, so it may wait.
pub fn start(
    to: SocketAddr,
    tap: impl Fn(&mut Frame) -> Fate + Send + Sync + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, tap) = (listener.local_addr().unwrap(), Arc::new(tap));
    thread::spawn(move || {
        for source in listener.incoming().flatten() {
            let (destination, tap) = (TcpStream::connect(to).unwrap(), tap.clone());
            thread::spawn(move || relay(&source, &destination, &*tap));
        }
    });
    address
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
                relay(&source, &destination, &|_| Fate::Pass);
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

fn relay(source: &TcpStream, destination: &TcpStream, tap: &impl Fn(&mut Frame) -> Fate) {
    let black_hole = Flag::default();
    let hang_up = || {
        if !black_hole.is_raised() {
            _ = [source, destination].map(|socket| socket.shutdown(Shutdown::Both));
        }
    };
    [source, destination].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
    thread::scope(|scope| {
        scope.spawn(|| {
            _ = send_back(destination, source, &black_hole);
            hang_up();
        });
        _ = forward(source, destination, tap, &black_hole);
        hang_up();
    });
}

fn send_back(mut from: &TcpStream, mut to: &TcpStream, black_hole: &Flag) -> io::Result<()> {
    let mut bytes = [0; 4096];
    while let len @ 1.. = from.read(&mut bytes)? {
        if !black_hole.is_raised() {
            to.write_all(&bytes[..len])?;
        }
    }
    Ok(())
}

fn forward(
    mut source: &TcpStream,
    mut destination: &TcpStream,
    tap: impl Fn(&mut Frame) -> Fate,
    black_hole: &Flag,
) -> io::Result<()> {
    let mut lane = Lane::Control;
    loop {
        let mut sealed = [0; HEADER_BYTES];
        source.read_exact(&mut sealed)?;
        let expected = Header::open(sealed, &Kind::ALL).unwrap();
        let mut body = vec![0; expected.body_bytes];
        source.read_exact(&mut body)?;
        if expected.header.kind == Kind::Handshake {
            lane = handshake::decode::<Hello>(&body).unwrap().lane;
        }
        let mut frame = Frame { lane, header: expected.header, body };
        match tap(&mut frame) {
            Fate::Pass => destination.write_all(&[&sealed[..], &frame.body].concat())?,
            Fate::Reset => return Ok(()),
            Fate::BlackHole => {
                black_hole.raise();
                loop {
                    thread::park();
                }
            }
        }
    }
}
