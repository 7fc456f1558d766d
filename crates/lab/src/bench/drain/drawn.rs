//! Guests that nothing was tuned on: each has its own size, contents, pace and pattern of writes.

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::draw::{self, Generator};
use crate::workload::{Contents, Group, Guest, Pattern};

const CONTENTS: [&str; 5] = ["random", "pgshop", "redis", "jvm", "build"];

/// The guest of this `seed`. It has 2 to 8 GiB and up to three vCPUs, and dirties up to 1.2 GB/s.
pub fn guest(seed: u64) -> Guest {
    let random = &mut draw::generator([seed]);
    let groups = (0..random.random_range(1..=2)).map(|_| group(random)).collect();
    Guest {
        contents: Contents::from(pick(&CONTENTS, random).to_owned()),
        zero_share: pick(&[0.0, 0.0, 0.3], random),
        groups,
        ..Guest::idle(1024 * random.random_range(2..=8))
    }
}

fn group(random: &mut Generator) -> Group {
    let size = pick(&[0.02, 0.1, 0.3, 1.0], random);
    let start = (1.0 - size) * random.random::<f64>();
    let pattern = pick(&[Pattern::Uniform, Pattern::Zipf, Pattern::Sequential], random);
    let rest_s = pick(&[None, None, Some(0.5)], random);
    Group {
        region: vec![start, start + size],
        pattern,
        scatter: pattern == Pattern::Zipf && random.random(),
        write: pick(&[0.1, 0.5, 1.0], random),
        write_bytes: pick(&[256, 4096], random),
        on_s: rest_s,
        off_s: rest_s,
        ..Group::at_rate(random.random_range(10_000.0..150_000.0))
    }
}

fn pick<T: Copy>(choices: &[T], random: &mut Generator) -> T {
    *choices.choose(random).expect("there is a choice")
}

#[cfg(test)]
mod tests {
    use crate::qemu::metal::replay;

    #[test]
    fn every_guest_that_is_drawn_can_run_under_kvm() {
        for guest in (0..1000).map(super::guest) {
            guest.validate().and_then(|()| replay::check(&guest)).unwrap();
            assert!(replay::vcpus(&guest) <= 3);
        }
    }
}
