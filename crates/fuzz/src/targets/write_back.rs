//! The relay's write-back cache: no bytes of an NBD client's or of its server's make it panic, or answer a
//! request twice.

use std::time::Duration;

use decant_protocol::write_back::WriteBack;
use decant_protocol::write_back::nbd::{self, FromServer};

/// An input is headers of the client's and messages of the server's, in any order.
pub fn seeds() -> Vec<Vec<u8>> {
    let export = [0x0003_e889_0455_65a9, 7 << 32 | 3, 12 << 32, 1 << 40 | 5];
    let write = |cookie| [0x21e4_1c71 << 32 | 1, cookie, cookie << 12, 4096];
    let flush = [0x21e4_1c71 << 32 | 3, 9, 0, 0];
    let done = |cookie| [0x6e8a_278c << 32 | 1 << 16, cookie, 0, 0];
    let words: [[u64; 4]; 7] = [export, write(7), write(8), done(2), done(1), flush, done(3)];
    vec![words.as_flattened().iter().flat_map(|word| word.to_be_bytes()).collect()]
}

pub fn feed(mut input: &[u8]) -> Option<()> {
    let (mut cache, mut unanswered) = (WriteBack::new(64 << 10), Vec::new());
    while let Some(&magic) = input.first_chunk() {
        let now = Duration::from_millis(u64::MAX / input.len() as u64 % 1000);
        let header = input.get(..nbd::header_bytes(magic).ok()?)?;
        if let Ok((request, _)) = nbd::from_client(header) {
            input = &input[header.len()..];
            let Some(request) = request else { continue };
            let cookie = cache.admit(&request, now)?;
            unanswered.push(request.cookie);
            cache.on_whole(cookie);
        } else {
            let length = nbd::length_from_server(input).ok()??;
            cache.on_message(&mut input.split_off(..length)?.to_vec(), now).ok()?;
        }
        let replies = cache.take_replies();
        let mut rest = &replies[..];
        while let Some(length) = nbd::length_from_server(rest).expect("it passes on whole messages")
        {
            if let FromServer::Reply(reply) = nbd::from_server(&rest[..length]) {
                let place = unanswered.iter().position(|&cookie| cookie == reply.cookie);
                let place = place.expect("the client waits for it");
                if reply.is_last {
                    unanswered.swap_remove(place);
                }
            }
            rest = &rest[length..];
        }
    }
    Some(())
}
