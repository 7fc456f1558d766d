//! What each step of the page path costs on one core. `make microbench` runs it.
//!
//! Each iteration handles one frame's pages, so a throughput in elements is in pages a second.
//! *Cold* pages are not in any cache: they are taken in turn from a guest of 1 GiB.

use std::hint::black_box;
use std::time::{Duration, Instant};

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use decant_engine::stage::{self, Publish, Stage};
use decant_memory::{Error, Ram, fastest_hasher, hashers};
use decant_protocol::backlog::Batch;
use decant_protocol::delta::{BLOCK_BYTES, Key};
use decant_protocol::frame::{Header, Kind, Label};
use decant_protocol::pages::{Builder, MAX_DATA_PAGES, Pages};
use decant_protocol::{PAGE_BYTES, Page, Round, Span};
use decant_trust::{Authority, Identity, Principal};
use rand::{Rng, RngExt};

// Private modules of the engine, which depend on nothing else in it.
#[allow(dead_code, unused_imports)]
#[path = "../src/source/deltas.rs"]
mod deltas;
#[allow(dead_code, unused_imports)]
#[path = "../src/net/records.rs"]
mod records;
#[path = "../src/secret.rs"]
mod secret;

#[allow(unused_imports)]
#[path = "../src/net/cipher.rs"]
mod cipher;

const GUEST: Span = Span::new(0, (1 << 30) / PAGE_BYTES as u32);
const FRAME_PAGES: usize = MAX_DATA_PAGES as usize;
const FRAME: Throughput = Throughput::Elements(FRAME_PAGES as u64);

/// A guest's RAM on huge pages, as the agent's tmpfs gives them.
fn guest() -> Ram {
    let directory = std::env::var_os("DECANT_MEMORY_DIR").expect("`make microbench` sets it");
    let file = tempfile::NamedTempFile::new_in(directory).unwrap();
    file.as_file().set_len(GUEST.bytes().len() as u64).unwrap();
    Ram::open(file.path()).unwrap()
}

fn filled_guest() -> Ram {
    let (ram, mut contents) = (guest(), [0; PAGE_BYTES]);
    for page in GUEST.split(1) {
        rand::rng().fill_bytes(&mut contents);
        ram.write(page, &contents).unwrap();
    }
    ram
}

/// The dirty pages of a later round: a random quarter, in whole frames.
fn scattered() -> Vec<Page> {
    let mut pages: Vec<_> = GUEST.pages().filter(|_| rand::random_ratio(1, 4)).collect();
    pages.truncate(pages.len() / FRAME_PAGES * FRAME_PAGES);
    pages
}

/// The same loop as `Reader::read`, which needs a live VMM.
fn read(
    ram: &Ram,
    pages: &[Page],
    body: &mut Builder,
    encoder: Option<(&deltas::Encoder, Round)>,
    prefetch: bool,
) {
    let encoder = encoder.map(|(encoder, round)| (encoder, Batch::empty(round)));
    body.clear();
    for (index, &page) in pages.iter().enumerate() {
        let copy = |into: &mut [u8]| {
            ram.read(Span::page(page), into).unwrap();
            pages.get(index + 1).filter(|_| prefetch).inspect(|&&next| ram.prefetch(next));
        };
        body.page_or_delta(Span::page(page), true, copy, |copy| {
            encoder.as_ref().and_then(|(encoder, batch)| encoder.encode(batch, page, copy, None))
        });
    }
}

fn copy(criterion: &mut Criterion) {
    let (ram, mut body, mut group) =
        (filled_guest(), Builder::default(), criterion.benchmark_group("copy"));
    group.throughput(FRAME);
    let cached = (0..MAX_DATA_PAGES).collect();
    for (name, pages) in
        [("cached", cached), ("cold", GUEST.pages().collect()), ("scattered", scattered())]
    {
        for (suffix, prefetch) in [("", false), (", prefetched", true)] {
            let mut frames = pages.chunks(FRAME_PAGES).cycle();
            group.bench_function(format!("{name}{suffix}"), |bencher| {
                bencher.iter(|| read(&ram, frames.next().unwrap(), &mut body, None, prefetch));
            });
        }
    }
}

/// The worst case: the whole page has to be looked at.
fn zero_test(criterion: &mut Criterion) {
    let mut body = Builder::default();
    criterion.benchmark_group("zero test").throughput(FRAME).bench_function("cached", |bencher| {
        bencher.iter(|| {
            body.clear();
            (0..MAX_DATA_PAGES)
                .for_each(|it| body.page(Span::page(it), true, |it| _ = black_box(it)));
            assert_eq!(body.zero_pages(), MAX_DATA_PAGES);
        });
    });
}

fn hash(criterion: &mut Criterion) {
    let (page, mut group) = (rand::random(), criterion.benchmark_group("hash"));
    for (name, hasher) in hashers(&rand::random::<Key>()) {
        group.throughput(FRAME).bench_function(name, |bencher| {
            bencher.iter(|| {
                (0..FRAME_PAGES).for_each(|_| _ = black_box(hasher.hash(black_box(&page))))
            });
        });
    }
}

/// The stage's memory, with no guest to show pages to.
struct Hidden {
    ram: Ram,
    prefetch: bool,
}

impl stage::Memory for Hidden {
    fn all(&self) -> Span {
        self.ram.all()
    }
    fn allocate(&self, chunk: Span) -> Result<(), Error> {
        self.ram.allocate(chunk)
    }
    fn is_hole(&self, span: Span) -> Result<bool, Error> {
        self.ram.is_hole(span)
    }
    fn read(&self, span: Span, into: &mut [u8]) -> Result<(), Error> {
        self.ram.read(span, into)
    }
    fn prefetch(&self, page: Page) {
        if self.prefetch {
            self.ram.prefetch(page);
        }
    }
    fn write(&self, span: Span, contents: &[u8]) -> Result<(), Error> {
        self.ram.write(span, contents)
    }
    fn zero(&self, span: Span) -> Result<(), Error> {
        self.ram.zero(span)
    }
    fn finals(&self, _: Span) -> Vec<Span> {
        Vec::new()
    }
    fn set_final(&self, _: Span) {
        unreachable!("only precopy is measured");
    }
    fn publish(&self, _: Span) -> Result<(), Error> {
        unreachable!("only precopy is measured");
    }
}

/// Both ends of a move whose first round is over.
struct Precopy {
    source: Ram,
    encoder: deltas::Encoder,
    stage: Stage<Hidden>,
    round: Round,
}

impl Precopy {
    fn start(prefetch: bool) -> Self {
        let this = Self {
            source: filled_guest(),
            encoder: deltas::Encoder::new(GUEST.end),
            stage: Stage::fresh(Hidden { ram: guest(), prefetch }),
            round: Round::FIRST,
        };
        this.send(&GUEST.pages().collect::<Vec<_>>());
        this
    }

    /// The guest changes a fifth of the blocks of each page, as a database does. Then they are sent.
    fn next_round(&mut self, dirty: &[Page]) -> [Duration; 2] {
        if self.round == Round::LAST {
            *self = Self::start(self.stage.memory().prefetch);
        }
        self.round.0 += 1;
        let (mut contents, mut random) = ([0; PAGE_BYTES], rand::rng());
        for page in dirty.iter().copied().map(Span::page) {
            self.source.read(page, &mut contents).unwrap();
            for block in contents.chunks_mut(BLOCK_BYTES).filter(|_| random.random_ratio(1, 5)) {
                block[0] = block[0].wrapping_add(1);
            }
            self.source.write(page, &contents).unwrap();
        }
        self.send(dirty)
    }

    /// Returns the time that the source took, and the time that the destination took.
    fn send(&self, pages: &[Page]) -> [Duration; 2] {
        let (hasher, mut body) = (fastest_hasher(&self.encoder.key), Builder::default());
        let (encoder, prefetch) = (Some((&self.encoder, self.round)), self.stage.memory().prefetch);
        let mut times = [Duration::ZERO; 2];
        for frame in pages.chunks(FRAME_PAGES) {
            let started = Instant::now();
            read(&self.source, frame, &mut body, encoder, prefetch);
            let (body, encoded) = (body.finish(), Instant::now());
            let pages = Pages::parse(body, self.round, GUEST.end).unwrap();
            let refused = self.stage.place(&pages, Some(&hasher), Publish::Now).unwrap().refused;
            times = [times[0] + (encoded - started), times[1] + encoded.elapsed()];
            // A changed block that kept its tag. The page goes whole, as in a move.
            for page in refused {
                self.encoder.encode(&Batch::empty(self.round), page, None, None);
                self.send(&[page]);
            }
        }
        times
    }
}

/// Here an iteration is a round, since a frame's pages would stay in the cache.
fn delta_round(criterion: &mut Criterion) {
    let (dirty, mut group) = (scattered(), criterion.benchmark_group("deltas"));
    group.throughput(Throughput::Elements(dirty.len() as u64)).sample_size(10);
    group.sampling_mode(criterion::SamplingMode::Flat);
    for (suffix, prefetch) in [("", false), (", prefetched", true)] {
        let mut precopy = None;
        for (end, name) in ["encode", "patch"].into_iter().enumerate() {
            group.bench_function(format!("{name}{suffix}"), |bencher| {
                let precopy = precopy.get_or_insert_with(|| Precopy::start(prefetch));
                bencher.iter_custom(|rounds| {
                    (0..rounds).map(|_| precopy.next_round(&dirty)[end]).sum()
                });
            });
        }
    }
}

/// The keys of one direction of a connection between two hosts, from a handshake in memory.
fn tls_keys() -> [records::Key; 2] {
    let (directory, host) = (tempfile::tempdir().unwrap(), Principal::Host("a".into()));
    let certs = directory.path().join("a");
    Authority::open_or_create(directory.path()).unwrap().issue(&host, &certs).unwrap();
    let identity = Identity::load(&certs).unwrap();
    let mut ends: [rustls::Connection; 2] = [
        rustls::ClientConnection::new(identity.client_config(), host.server_name()).unwrap().into(),
        rustls::ServerConnection::new(identity.server_config()).unwrap().into(),
    ];
    for from in [0, 1, 0] {
        let mut flight = Vec::new();
        ends[from].write_tls(&mut flight).unwrap();
        ends[1 - from].read_tls(&mut &flight[..]).unwrap();
        ends[1 - from].process_new_packets().unwrap();
    }
    let [client, server] = ends.map(|end| end.dangerous_extract_secrets().unwrap());
    [client.tx, server.rx].map(records::Key::new)
}

/// Returns the time to encrypt `body` in place, and the time to decrypt it again.
fn seal_and_open([sender, receiver]: &mut [records::Key; 2], body: &[u8]) -> [Duration; 2] {
    let (mut times, mut opened) = ([Duration::ZERO; 2], [0; records::MAX_BYTES]);
    for piece in body.chunks(records::CONTENT_BYTES) {
        let mut room = [piece, &[0]].concat();
        let (records::Wrapping { header, tail }, sealing) =
            timed(|| sender.seal(&mut room).unwrap());
        let record = [&header, &room[..piece.len()], &tail].concat();
        let (_, opening) = timed(|| receiver.open(&record, &mut opened).unwrap());
        times = [times[0] + sealing, times[1] + opening];
    }
    times
}

fn frame(criterion: &mut Criterion) {
    let header = Header::plain(Kind::Pages, Label { migration: 1, epoch: 1 });
    let (body, mut group) = (vec![1; FRAME_PAGES * PAGE_BYTES], criterion.benchmark_group("frame"));
    group.throughput(FRAME);
    group.bench_function("checksum", |bencher| bencher.iter(|| header.seal(black_box(&body))));
    for (end, name) in ["seal with TLS", "open with TLS"].into_iter().enumerate() {
        group.bench_function(name, |bencher| {
            let mut keys = tls_keys();
            bencher.iter_custom(|frames| {
                (0..frames).map(|_| seal_and_open(&mut keys, &body)[end]).sum()
            });
        });
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let started = Instant::now();
    (work(), started.elapsed())
}

criterion_group! {
    name = benches;
    config = Criterion::default()
        .warm_up_time(Duration::from_millis(500))
        .measurement_time(Duration::from_secs(2));
    targets = copy, zero_test, hash, delta_round, frame
}
criterion_main!(benches);
