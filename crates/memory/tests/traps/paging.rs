//! Tracking and staging while the kernel swaps and migrates pages, on Debian's own kernel.

use decant_memory::{HUGE_PAGE_BYTES, PAGE_BYTES, Ram};
use decant_nested::kernel::{self, Cgroup, Migrator};
use decant_protocol::{CHUNK_PAGES, Span};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use crate::guest::{ALL, CHUNKS, Guest, chunk};

#[test]
pub fn swap_and_migration_hide_no_page_and_no_write() {
    decant_nested::test("", || {
        let cgroup = Cgroup::create("test").unwrap();
        cgroup.add(std::process::id() as i32).unwrap();
        for huge in [true, false] {
            if !huge {
                kernel::deny_huge_pages().unwrap();
            }
            writes_are_remembered(|guest| swap_out(&cgroup, guest));
            writes_are_remembered(|guest| migrate(guest, 1));
            chunks_are_armed_one_by_one(|guest| swap_out(&cgroup, guest));
            chunks_are_armed_one_by_one(|guest| migrate(guest, 1));
            staged_pages_stay_hidden_until_published(&cgroup);
        }
    });
}

#[test]
pub fn a_page_in_mid_migration_is_no_hole() {
    decant_nested::test("", || {
        let guest = Guest::new();
        ALL.pages().for_each(|page| guest.write(page, 1));
        std::thread::scope(|scope| {
            let migrator = scope.spawn(|| migrate(&guest, 100));
            while !migrator.is_finished() {
                assert_eq!(guest.ram.data().unwrap(), [ALL]);
                assert!(!guest.ram.is_hole(chunk(1)).unwrap());
            }
        });
    });
}

/// With such a limit `mlockall` succeeds, and then a guest larger than the limit cannot be mapped.
#[test]
fn memory_is_not_locked_under_a_limit_that_binds() {
    decant_nested::test("", || {
        let limit = Rlimit { current: Some(4 << 30), maximum: Some(4 << 30) };
        setrlimit(Resource::Memlock, limit).unwrap();
        let mut sets = capabilities(None).unwrap();
        sets.effective.remove(CapabilitySet::IPC_LOCK);
        set_capabilities(None, sets).unwrap();

        let locked = decant_memory::lock_own_memory();
        let large = tempfile::NamedTempFile::new().unwrap();
        large.as_file().set_len(8 << 30).unwrap();
        Ram::open(large.path()).unwrap();
        assert!(locked.is_err() && getrlimit(Resource::Memlock) == limit);
    });
}

/// Swap takes a written page out of the page tables, and that is all the record of the write.
fn writes_are_remembered(disturb: impl Fn(&Guest)) {
    let (guest, data) = (Guest::new(), Span::new(0, chunk(3).start));
    data.pages().for_each(|page| guest.write(page, 1));
    disturb(&guest);
    let tracker = guest.tracked();

    for (byte, written) in [(2, [Span::page(7), chunk(1)]), (3, [Span::page(9), chunk(2)])] {
        written.iter().flat_map(|span| span.pages()).for_each(|page| guest.write(page, byte));
        disturb(&guest);
        assert_eq!(guest.ram.data().unwrap(), [data]);
        assert!(data.split(1).all(|page| !guest.ram.is_hole(page).unwrap()));
        assert_eq!(tracker.dirty(ALL).unwrap(), written);
        assert_eq!(tracker.take_dirty(ALL).unwrap(), written);
        assert_eq!(tracker.dirty(ALL).unwrap(), []);

        let mut contents = [0; PAGE_BYTES];
        guest.ram.read(written[0], &mut contents).unwrap();
        assert_eq!(contents[0], byte);
        disturb(&guest);
    }
}

/// As in a move: tracking is on, and each chunk is written before it is armed and after. Until then
/// only the file shows that a hole was filled, and arming a chunk leaves its neighbours' writes known.
fn chunks_are_armed_one_by_one(disturb: impl Fn(&Guest)) {
    let guest = Guest::new();
    chunk(0).pages().for_each(|page| guest.write(page, 1));
    let (tracker, mut written) = (guest.unarmed(), Vec::new());
    for chunk in (1..CHUNKS).map(chunk) {
        assert!(guest.ram.is_hole(chunk).unwrap());
        let (early, late) = (chunk.start + 7, chunk.start + 9);
        guest.write(early, 2);
        disturb(&guest);
        let is_data =
            |page| guest.ram.data_in(chunk).unwrap().iter().any(|it| it.pages().contains(&page));
        assert!(is_data(early) && !guest.ram.is_hole(chunk).unwrap());

        tracker.arm(chunk).unwrap();
        assert_eq!(tracker.dirty(chunk).unwrap(), []);
        [early, late].into_iter().for_each(|page| guest.write(page, 3));
        written.extend([early, late].map(Span::page));
        disturb(&guest);
        assert_eq!(tracker.dirty(Span::new(CHUNK_PAGES, chunk.end)).unwrap(), written);
    }
}

fn staged_pages_stay_hidden_until_published(cgroup: &Cgroup) {
    let guest = Guest::new();
    let view = guest.hidden();
    guest.stage(chunk(0), 1);
    swap_out(cgroup, &guest);
    let waiter = guest.read(&view, 7).unwrap_err();
    view.publish(Span::page(7)).unwrap();
    assert_eq!(waiter.outcome(&view, 7).unwrap(), 1);

    // A published page that is swapped out faults again, and must come back as the guest left it.
    guest.write(7, 2);
    swap_out(cgroup, &guest);
    let waiter = guest.read(&view, 7).unwrap_err();
    view.publish(Span::page(7)).unwrap();
    assert_eq!(waiter.outcome(&view, 7).unwrap(), 2);
    guest.read(&view, 8).unwrap_err();
    view.release().unwrap();
}

/// Returns once all of the guest's data is in swap.
fn swap_out(cgroup: &Cgroup, guest: &Guest) {
    let is_out = |_| {
        cgroup.swap_out(64).unwrap();
        guest.swapped_chunks() == guest.allocated_chunks()
    };
    assert!((0..100).any(is_out), "the kernel does not swap the guest out");
}

fn migrate(guest: &Guest, times: usize) {
    let (mut migrator, pid) = (Migrator::start().unwrap(), std::process::id() as i32);
    let addresses = ALL.bytes().step_by(HUGE_PAGE_BYTES).map(|at| guest.address() + at as u64);
    let migrate_all =
        |_| addresses.clone().map(|address| migrator.migrate(pid, address).unwrap()).sum::<u64>();
    let migrated: u64 = (0..times).map(migrate_all).sum();
    assert!(
        migrated >= (times * CHUNK_PAGES as usize) as u64,
        "only {migrated} pages were migrated"
    );
}
