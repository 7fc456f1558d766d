//! The bodies of the replies and events that the proxy makes, as libvirt 11 lays them out.

use decant_api::proxy::{DiskProgress, Progress};
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::Encoder;

use crate::call::Handle;
use crate::job::Status;
use crate::verdict::JobType;

/// The event that libvirtd sends when a job has completed.
pub const JOB_COMPLETED: Procedure = Procedure::remote(363);

const PAGE_BYTES: u64 = decant_memory::PAGE_BYTES as u64;

/// An error, by its `virErrorNumber`.
#[derive(Clone, Copy)]
pub enum Refusal {
    Failed = 9,
    Invalid = 55,
    Aborted = 78,
}

/// An event that libvirtd would send during its own migration, and cannot during decant's.
#[derive(Clone, Copy)]
pub enum Event {
    Iteration(u32),
    Postcopy,
}

impl Refusal {
    /// A `remote_error` from the QEMU driver.
    pub fn encode(self, why: &str) -> Encoder {
        const FROM_QEMU: u32 = 10;
        const LEVEL_ERROR: u32 = 2;
        let prefix = match self {
            Self::Failed => "operation failed",
            Self::Invalid => "Requested operation is not valid",
            Self::Aborted => "operation aborted",
        };
        let error = Encoder::default().u32(self as u32).u32(FROM_QEMU).u32(1);
        // It names no domain, three strings, two numbers or network.
        error.bytes(format!("{prefix}: {why}")).u32(LEVEL_ERROR).fixed(&[0; 7 * 4])
    }
}

impl Event {
    /// Its `virDomainEventID`.
    pub fn id(self) -> u32 {
        if let Self::Iteration(_) = self { 20 } else { 0 }
    }

    pub fn encode(self, callback: u32, handle: &Handle) -> Message {
        const SUSPENDED: u32 = 3;
        const FOR_POSTCOPY: u32 = 7;
        let head = event_head(callback, handle);
        let (number, body) = match self {
            Self::Iteration(round) => (359, head.u32(round)),
            Self::Postcopy => (318, head.u32(SUSPENDED).u32(FOR_POSTCOPY)),
        };
        let procedure = Procedure::remote(number);
        Message { procedure, kind: Message::EVENT, serial: 1, status: 0, body: body.finish() }
    }
}

/// The reply to `GetJobStats`.
pub fn job_stats(kind: JobType, status: &Status) -> Encoder {
    let head = Encoder::default().u32(kind as u32);
    if kind == JobType::None { head.u32(0) } else { stats(head, status) }
}

/// The reply to `GetJobInfo`: two times, then three sizes each for all data, memory and disks.
pub fn job_info(kind: JobType, status: &Status) -> Encoder {
    let times = Encoder::default().u32(kind as u32).u64(elapsed_ms(status)).u64(0);
    sizes(&status.progress).into_iter().flatten().fold(times, Encoder::u64)
}

/// The body of [`JOB_COMPLETED`], in which libvirtd itself has only zeroes.
pub fn job_completed(callback: u32, handle: &Handle, mut status: Status) -> Encoder {
    (status.progress.remaining_bytes, status.progress.disks.remaining_bytes) = (0, 0);
    stats(event_head(callback, handle), &status)
}

/// The total, processed and remaining bytes of all data, of memory and of disks. As in libvirt, a disk's
/// total grows with what the guest writes meanwhile.
fn sizes(progress: &Progress) -> [[u64; 3]; 3] {
    let memory = [progress.total_bytes, progress.sent_bytes, progress.remaining_bytes];
    let DiskProgress { sent_bytes, remaining_bytes } = progress.disks;
    let disks = [sent_bytes + remaining_bytes, sent_bytes, remaining_bytes];
    [std::array::from_fn(|index| memory[index] + disks[index]), memory, disks]
}

fn stats(to: Encoder, status: &Status) -> Encoder {
    const INT: u32 = 1;
    const UNSIGNED_LONG_LONG: u32 = 4;
    const MIGRATION_OUT: u32 = 5;
    let progress = &status.progress;
    let mut ints = vec![("operation", MIGRATION_OUT)];
    if progress.throttle_percent > 0 {
        ints.push(("auto_converge_throttle", progress.throttle_percent.into()));
    }
    let mut numbers = vec![
        ("time_elapsed", elapsed_ms(status)),
        ("memory_constant", progress.zero_pages),
        ("memory_bps", progress.transfer_rate),
        ("memory_dirty_rate", progress.dirty_rate / PAGE_BYTES),
        ("memory_page_size", PAGE_BYTES),
        ("memory_iteration", progress.round.into()),
    ];
    let names = [
        ["data_total", "data_processed", "data_remaining"],
        ["memory_total", "memory_processed", "memory_remaining"],
        ["disk_total", "disk_processed", "disk_remaining"],
    ];
    numbers.extend(names.into_iter().flatten().zip(sizes(progress).into_iter().flatten()));
    numbers.extend(progress.downtime_ms.map(|ms| ("downtime", ms)));
    let to = to.u32((ints.len() + numbers.len()).try_into().expect("they are few"));
    let to = ints.into_iter().fold(to, |to, (name, value)| to.bytes(name).u32(INT).u32(value));
    numbers.into_iter().fold(to, |to, (name, it)| to.bytes(name).u32(UNSIGNED_LONG_LONG).u64(it))
}

fn event_head(callback: u32, Handle { domain, id }: &Handle) -> Encoder {
    Encoder::default().u32(callback).bytes(&domain.name).fixed(&domain.uuid.0).u32(*id)
}

fn elapsed_ms(status: &Status) -> u64 {
    status.elapsed.as_millis().try_into().unwrap_or(u64::MAX)
}
