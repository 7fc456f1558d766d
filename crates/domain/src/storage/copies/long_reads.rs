//! Lets the reading of a large device, to see that it is blank, go on from one attempt at a move to the next.

use std::collections::BTreeMap;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::{Condvar, Mutex};
use rustix::fs::{major, minor};

use crate::storage::seed::direct::DirectFile;

/// How long a finished read counts for. Another host's writes to a LUN change no [`stamp`].
const VALIDITY: Duration = Duration::from_secs(3600);

/// Begins the [`stamp`] of a device whose writes the kernel does not count.
const UNCOUNTED: &str = "uncounted";

/// The reads that have outlasted an attempt.
static READS: Mutex<BTreeMap<String, Arc<Read>>> = Mutex::new(BTreeMap::new());

struct Read {
    stamp: String,
    /// Whether it found only zeros, and when.
    outcome: Mutex<Option<(Result<bool, String>, Instant)>>,
    ended: Condvar,
}

/// What `is_blank` finds, or `None` if that takes longer than the `patience`. It then goes on, and a later
/// call with the same `name` takes its outcome, unless the place has another [`stamp`] by then.
pub(crate) fn await_blank(
    (name, stamp): (String, String),
    patience: Duration,
    is_blank: impl FnOnce() -> io::Result<bool> + Send + 'static,
) -> io::Result<Option<bool>> {
    let counts = |read: &Arc<Read>| match &*read.outcome.lock() {
        Some((_, at)) => read.stamp == stamp && at.elapsed() < VALIDITY,
        None => true,
    };
    let earlier = READS.lock().get(&name).cloned().filter(counts);
    let read = earlier.clone().map_or_else(|| Read::start(stamp.clone(), is_blank), Ok)?;
    match read.wait(patience) {
        Some((found, _)) if read.stamp == stamp => {
            // Another host may zero the LUN, once the operator has heard of this.
            if found != Ok(true) {
                READS.lock().remove(&name);
            }
            found.map(Some).map_err(io::Error::other)
        }
        _ if stamp.starts_with(UNCOUNTED) => Err(io::Error::other(
            "it is too large to be read in one attempt, and with its queue's `iostats` off nothing \
             would show that it has stayed blank until the next; turn that on",
        )),
        _ => {
            READS.lock().insert(name, read.clone());
            Ok(None)
        }
    }
}

impl Read {
    fn wait(&self, patience: Duration) -> Option<(Result<bool, String>, Instant)> {
        let mut outcome = self.outcome.lock();
        self.ended.wait_while_for(&mut outcome, |it| it.is_none(), patience);
        outcome.clone()
    }

    fn start(
        stamp: String,
        is_blank: impl FnOnce() -> io::Result<bool> + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let this = Arc::new(Self { stamp, outcome: None.into(), ended: Condvar::new() });
        let read = this.clone();
        std::thread::Builder::new().name("read-device".into()).spawn(move || {
            let found = is_blank().map_err(|error| error.to_string());
            *read.outcome.lock() = Some((found, Instant::now()));
            read.ended.notify_all();
        })?;
        Ok(this)
    }
}

/// Changes whenever this host writes to the file or device at `path`, or puts another there. That of a device
/// with `iostats` off only says so.
pub(crate) fn stamp(path: &Path) -> io::Result<String> {
    /// Its place in the kernel's `Documentation/block/stat.rst`.
    const SECTORS_WRITTEN: usize = 6;
    let file = fs::metadata(path)?;
    if !file.file_type().is_block_device() {
        return Ok(format!("{:?}", (file.dev(), file.ino(), file.ctime(), file.ctime_nsec())));
    }
    let device = format!("/sys/dev/block/{}:{}", major(file.rdev()), minor(file.rdev()));
    let read = |name| fs::read_to_string(format!("{device}/{name}"));
    let (counters, size) = (read("stat")?, read("size")?);
    let written = counters.split_whitespace().nth(SECTORS_WRITTEN);
    // A partition has no queue of its own. Device mapper has long counted whatever this says.
    let setting = read("queue/iostats").or_else(|_| read("../queue/iostats"));
    let is_uncounted = setting.is_ok_and(|setting| setting.trim() == "0") && {
        DirectFile::new(fs::File::open(path)?, false)?.read(0, &mut [0; 4096])?;
        read("stat")? == counters
    };
    let mark = if is_uncounted { UNCOUNTED } else { "" };
    Ok(format!("{mark}{:?}", (&device, file.ino(), read("diskseq").ok(), size, written)))
}

/// As [`stamp`], but a new owner or label, which libvirt gives a file in Prepare, does not change it.
pub(crate) fn write_stamp(path: &Path) -> io::Result<String> {
    let file = fs::metadata(path)?;
    match file.file_type().is_block_device() {
        true => stamp(path),
        false => Ok(format!("{:?}", (file.len(), file.modified()?))),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn no_later_attempt_takes_the_outcome_for_a_device_whose_writes_are_not_counted() {
        let (finish, finished) = mpsc::channel();
        let (place, slow) =
            (("disk".into(), UNCOUNTED.into()), move || Ok(finished.recv().unwrap()));
        let refusal = await_blank(place, Duration::ZERO, slow).unwrap_err();
        assert!(refusal.to_string().contains("`iostats` off"));
        finish.send(true).unwrap();
    }

    #[test]
    fn an_unfinished_read_proves_nothing_and_a_later_attempt_takes_its_outcome() {
        let (place, ample) = (|stamp: &str| ("lun".into(), stamp.into()), Duration::from_secs(600));
        let (finish, finished) = mpsc::channel();
        let slow = move || Ok(finished.recv().unwrap());
        assert_eq!(await_blank(place("1"), Duration::ZERO, slow).unwrap(), None);
        finish.send(true).unwrap();
        assert_eq!(await_blank(place("1"), ample, || Ok(false)).unwrap(), Some(true));
        let written = await_blank(place("2"), ample, || Ok(false));
        assert_eq!(written.unwrap(), Some(false), "it has been written since");
    }
}
