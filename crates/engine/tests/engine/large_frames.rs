//! Frames of 1 MiB, on connections that are reset while one is on its way.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use decant_api::Postcopy;
use decant_protocol::frame::{HEADER_BYTES, Header, Kind};
use rustix::net::sockopt::set_socket_linger;

use crate::pair::{FILLED, Moves, Pair, loopback};
use crate::revocation::Hosts;

/// So much of a frame's body gets through before the reset. Only a large frame has that much, and it
/// ends neither a page nor a TLS record.
const PASSED_BYTES: usize = 777_777;

const TLS_HEADER_BYTES: usize = 5;
const FULL_RECORD_BYTES: usize = 16 << 10;

/// Passes on what the source sends. Returns in the middle of a large frame, if `resets` has any left.
fn forward(
    mut from: &TcpStream,
    mut to: &TcpStream,
    has_tls: bool,
    resets: &AtomicUsize,
) -> io::Result<()> {
    let mut passed = 0;
    loop {
        let mut header = vec![0; if has_tls { TLS_HEADER_BYTES } else { HEADER_BYTES }];
        from.read_exact(&mut header)?;
        let len = match header[..] {
            [_, _, _, high, low] => u16::from_be_bytes([high, low]).into(),
            _ => Header::open(header[..].try_into().unwrap(), &Kind::ALL).unwrap().body_bytes,
        };
        let mut body = vec![0; len];
        from.read_exact(&mut body)?;
        if (passed..passed + len).contains(&PASSED_BYTES)
            && resets.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok()
        {
            return to.write_all(&[&header, &body[..PASSED_BYTES - passed]].concat());
        }
        to.write_all(&[header, body].concat())?;
        // A frame's header is a short record of its own.
        passed = if has_tls && len > FULL_RECORD_BYTES { passed + len } else { 0 };
    }
}

/// Gives the address to send to.
fn resetting_proxy(to: SocketAddr, has_tls: bool, resets: Arc<AtomicUsize>) -> SocketAddr {
    let listener = TcpListener::bind(loopback(0)).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for source in listener.incoming().flatten() {
            let (destination, resets) = (TcpStream::connect(to).unwrap(), resets.clone());
            thread::spawn(move || {
                let sockets = [&source, &destination];
                sockets.iter().for_each(|socket| socket.set_nodelay(true).unwrap());
                thread::scope(|scope| {
                    scope.spawn(|| {
                        _ = io::copy(&mut &destination, &mut &source);
                        _ = source.shutdown(Shutdown::Read);
                    });
                    if forward(&source, &destination, has_tls, &resets).is_ok() {
                        _ = sockets.map(|socket| set_socket_linger(socket, Some(Duration::ZERO)));
                    }
                    _ = destination.shutdown(Shutdown::Read);
                });
            });
        }
    });
    address
}

fn every_page_arrives(pair: &Pair, has_tls: bool) {
    (0..FILLED).for_each(|page| pair.old.write_noise(page));
    pair.source.force_large_frames();
    // More than the streams, so that a replacement is reset too.
    let resets = Arc::new(AtomicUsize::new(6));
    let address = resetting_proxy(loopback(pair.destination.port()), has_tls, resets.clone());
    pair.moved(&Moves { into: pair.receive(), out: pair.send(address) });
    assert_eq!(resets.load(SeqCst), 0, "too few frames were large");
    pair.assert_differs_in(&[]);
}

#[test]
fn a_reset_in_the_middle_of_a_large_frame_loses_no_page_in_plain_tcp() {
    for postcopy in [Postcopy::Never, Postcopy::Auto] {
        every_page_arrives(&Pair::new(postcopy), false);
    }
}

#[test]
fn a_reset_in_the_middle_of_a_large_frame_loses_no_page_with_tls() {
    for postcopy in [Postcopy::Never, Postcopy::Auto] {
        every_page_arrives(&Hosts::new().pair(postcopy, None), true);
    }
}
