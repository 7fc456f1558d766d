//! What each level of compression costs on one core, in each instruction set. `make microbench` runs it.
//!
//! The frames come from the file that `DECANT_BENCH_DUMP` names, such as an unpacked dump of the corpus,
//! or else from this program.

use std::hint::black_box;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use decant_memory::widelz_variants;
use decant_protocol::PAGE_BYTES;
use decant_protocol::compression::{Codec, Compressor, Decompressor, Level};

const FRAME_PAGES: usize = 128;
const FRAMES: usize = 32;

/// Frames from all over the dump, without its zero pages.
fn frames() -> Vec<Vec<u8>> {
    let path = env::var_os("DECANT_BENCH_DUMP").map(PathBuf::from);
    let dump = fs::read(path.unwrap_or_else(|| env::current_exe().unwrap())).unwrap();
    let pages = Vec::from_iter(dump.chunks(PAGE_BYTES).filter(|&page| page != [0; PAGE_BYTES]));
    let all = pages.chunks(FRAME_PAGES);
    let step = all.len().div_ceil(FRAMES);
    all.step_by(step).map(<[_]>::concat).collect()
}

fn levels(criterion: &mut Criterion) {
    let (frames, mut group) = (frames(), criterion.benchmark_group("compression"));
    let bytes: usize = frames.iter().map(Vec::len).sum();
    group.throughput(Throughput::Bytes(bytes as u64));
    for level in Level::all() {
        for variant in
            widelz_variants().take(if level.codec() == Codec::Zstd { 1 } else { usize::MAX })
        {
            let (mut compressor, mut decompressor) =
                (Compressor::new(variant), Decompressor::new(variant));
            let compress = |frame: &Vec<u8>| Some(compressor.compress(level, frame)?.to_vec());
            let bodies = Vec::from_iter(frames.iter().map(compress));
            let sent: usize = bodies
                .iter()
                .zip(&frames)
                .map(|(body, frame)| body.as_ref().unwrap_or(frame).len())
                .sum();
            let name = match level {
                Level::WideLz(effort) => format!("{effort:?} in {}", variant.name()),
                Level::Zstd(level) => format!("Zstandard {level}"),
            };
            println!("{name} leaves {:.3}", sent as f64 / bytes as f64);
            group.bench_function(format!("compress, {name}"), |bencher| {
                bencher.iter(|| {
                    frames.iter().for_each(|it| _ = black_box(compressor.compress(level, it)))
                });
            });
            group.bench_function(format!("decompress, {name}"), |bencher| {
                let mut read =
                    |it: &Vec<u8>| _ = black_box(decompressor.decompress(level.codec(), it));
                bencher.iter(|| bodies.iter().flatten().for_each(&mut read));
            });
        }
    }
}

criterion_group! {
    name = benches;
    config = Criterion::default()
        .sample_size(10)
        .warm_up_time(Duration::from_millis(200))
        .measurement_time(Duration::from_secs(1));
    targets = levels
}
criterion_main!(benches);
