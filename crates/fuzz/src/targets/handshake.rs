//! Both greetings: only the ticket gets in, every reply fits its frame, and both ends agree.

use decant_protocol::frame::{Header, Kind, Label};
use decant_protocol::handshake::{Format, Hello, Lane, Reply, ZeroPages, decode, encode};

const TICKET: &str = "secret";
const PAGES: u32 = 100;

fn ours() -> Format {
    Format::ours(ZeroPages::Markers)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (ticket, lane) = (TICKET.into(), Lane::Control);
    let hello = Hello {
        format: ours(),
        ticket,
        pages: PAGES,
        session: 1,
        lane,
        delta_key: Some([7; _]),
        regions: Vec::new(),
    };
    let mut wordy = hello.clone();
    wordy.format.offers.insert("\"".repeat(7000));
    let refusal = ours().agree(&Format::ours(ZeroPages::Literal)).unwrap_err();
    vec![encode(&hello), encode(&wordy), encode(&Reply::Ok(ours())), encode(&Reply::Err(refusal))]
}

pub fn feed(input: &[u8]) -> Option<()> {
    let body = input.get(..input.len().min(Kind::Handshake.max_bytes()))?;
    match decode::<Hello>(body) {
        Ok(hello) => answer(&hello),
        Err(_) => hear(decode(body).ok()?),
    }
    Some(())
}

fn answer(hello: &Hello) {
    let agreed = hello.check(TICKET, PAGES, &[], &ours());
    if let Ok(features) = &agreed {
        assert!(hello.ticket == TICKET && hello.pages == PAGES);
        assert!(hello.format.requires.is_subset(features) && ours().requires.is_subset(features));
        assert_eq!(ours().agree(&hello.format).as_ref(), Ok(features));
    }
    let reply = encode(&agreed.map(|_| ours()));
    Header::plain(Kind::Handshake, Label { migration: 1, epoch: 1 }).seal(&reply);
    hear(decode(&reply).expect("a source can read any reply"));
}

fn hear(reply: Reply) {
    if let Err(refusal) = reply.and_then(|theirs| ours().agree(&theirs)) {
        assert_printable(&refusal.to_string());
    }
}

/// A peer's words end up in logs and on terminals.
pub fn assert_printable(text: &str) {
    assert!(text.chars().count() < 2000 && !text.contains(char::is_control), "{text:?}");
}
