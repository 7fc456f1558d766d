//! Pages that leave a guest's RAM: by its balloon, by a memory error, or as its VMM exits.

use std::fs::{File, read_to_string};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use decant_api::{Phase, Postcopy, VmOutcome};
use decant_engine::LocalState;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Span};
use decant_vmm::{RamLayout, Vmm};
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use tempfile::NamedTempFile;

use super::kinds::{FIRST, HUGETLB, Kinds, MIXED, SECOND, touched};
use super::source::{Cut, LATEST};
use crate::guest::Backing::{self, Anonymous, Hugetlb, InDirectory, Memfd, PrivateHugetlb};
use crate::guest::Puppet;
use crate::pair::{Flag, Moves, Pair, SHORT_POSTCOPY_TIMEOUT_MS, until};
use crate::progress::start_in_postcopy;
use crate::wiretap::Fate;

/// W6. The guest sees zeros in the freed pages on the source, and must not see older contents later.
fn a_clean_page_that_is_freed_arrives_as_zeros(kinds: Kinds) {
    // A read gives the page memory again, and leaves it write-protected.
    for is_read in [false, true] {
        let pair = kinds.pair(Postcopy::Never);
        let mut freed = vec![FIRST, Span::around(5 * CHUNK_PAGES, CHUNK_PAGES)];
        freed.extend((!kinds.0.contains(&Hugetlb)).then_some(Span::page(SECOND.start + 9)));
        let spans = freed.clone();
        *pair.old.on_pause.lock() = Some(Box::new(move |guest| {
            for &span in &spans {
                guest.discard(span);
                assert!(!is_read || guest.read(span.end - 1) == 0);
            }
            Ok(())
        }));
        pair.moved(&pair.start(|_| Fate::Pass));
        let pages = freed.iter().flat_map(|span| span.pages());
        let stale = pages.filter(|&page| pair.new.contents(page) != [0; PAGE_BYTES]).count();
        assert_eq!(stale, 0, "pages that held zeros at the pause hold their old contents");
        pair.assert_differs_in(&[]);
    }
}

#[test]
fn w6_a_clean_shared_page_that_is_freed_arrives_as_zeros() {
    a_clean_page_that_is_freed_arrives_as_zeros(MIXED);
}

#[test]
fn w6_a_clean_huge_page_that_is_freed_arrives_as_zeros_on_debians_kernel() {
    decant_nested::test("hugepages=256", || a_clean_page_that_is_freed_arrives_as_zeros(HUGETLB));
}

#[test]
fn w6_a_clean_private_huge_page_that_is_freed_arrives_as_zeros_on_debians_kernel() {
    let kinds = Kinds([PrivateHugetlb, Hugetlb, Anonymous], HUGETLB.1);
    decant_nested::test("hugepages=256", || a_clean_page_that_is_freed_arrives_as_zeros(kinds));
}

#[test]
fn a_clean_anonymous_page_that_is_freed_arrives_as_zeros() {
    a_clean_page_that_is_freed_arrives_as_zeros(super::kinds::ANONYMOUS);
}

/// Starts a move that leaves every page of 128 MiB to postcopy, and lets no frame pass until `gate`.
fn start_before(gate: &Flag, backing: Backing) -> (Pair, Moves) {
    let [from, to] = [backing, Memfd].map(|backing| [("ram-node0", backing, 64 * CHUNK_PAGES)]);
    let mut pair = Pair::with_regions(Postcopy::Force, &from, &to);
    pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        let mut noise = [0; PAGE_BYTES];
        rand::fill(&mut noise);
        (0..guest.pages).for_each(|page| guest.store(page, 0, &noise));
        Ok(())
    }));
    let gate = gate.clone();
    let moves = start_in_postcopy(&pair, move |frame| {
        if frame.has_data() {
            gate.wait("the pages may pass");
        }
        Fate::Pass
    });
    until("the guest runs", || pair.new.is_running());
    (pair, moves)
}

/// The sockets hold far less than the guest, so most pages have yet to be read when `freed` goes.
fn ram_that_leaves_a_paused_guest_is_not_sent(backing: Backing, freed: Span) {
    let is_exiting = Flag::default();
    let (pair, moves) = start_before(&is_exiting, backing);
    pair.old.discard(freed);
    pair.old.kill();
    is_exiting.raise();
    until("the move ends", || moves.into.migration().phase.is_over());
    assert_eq!(moves.into.migration().phase, Phase::Failed, "the guest runs on zeros");
    assert!(!pair.new.is_alive());
}

/// W2. With `discard-data=on`, QEMU punches all its RAM as it exits.
#[test]
fn w2_a_source_that_empties_its_ram_as_it_exits_yields_no_wrong_page() {
    ram_that_leaves_a_paused_guest_is_not_sent(Memfd, Span::new(0, 64 * CHUNK_PAGES));
}

#[test]
fn w2_a_hole_that_is_punched_in_a_paused_guest_yields_no_wrong_page() {
    ram_that_leaves_a_paused_guest_is_not_sent(Memfd, Span::page(63 * CHUNK_PAGES));
}

#[test]
fn w2_huge_pages_that_leave_a_paused_guest_yield_no_wrong_page_on_debians_kernel() {
    let last = Span::around(63 * CHUNK_PAGES, CHUNK_PAGES);
    let test = || ram_that_leaves_a_paused_guest_is_not_sent(Hugetlb, last);
    decant_nested::test("hugepages=256", test);
}

/// The control: a file outlives its VMM, and saves the VM.
#[test]
fn a_source_that_exits_and_leaves_its_ram_still_serves_it() {
    let is_exiting = Flag::default();
    let (pair, moves) = start_before(&is_exiting, Memfd);
    pair.old.kill();
    is_exiting.raise();
    until("the guest has arrived", || moves.into.local_state() == LocalState::Running);
    pair.assert_differs_in(&[]);
}

/// The first agent is cut off for good, as if it had died.
#[test]
fn w2_a_new_agent_sends_no_zeros_for_ram_that_left_while_there_was_none() {
    let mut pair = MIXED.pair(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        (0..guest.pages).for_each(|page| guest.write(page, LATEST));
        Ok(())
    }));
    let (cut, moves) = Cut::start_on(&pair);
    pair.old.discard(Span::new(0, 5 * CHUNK_PAGES));
    cut.heal_for_a_new_agent();
    pair.restarted_source().recover(|_| Some(pair.old.guest())).unwrap();
    until("the move ends", || moves.into.migration().phase.is_over());
    assert_eq!(moves.into.migration().phase, Phase::Failed, "the guest runs on zeros");
    assert!(!cut.has_seen_wrong_page.is_raised() && !pair.new.is_alive());
}

#[allow(unsafe_code)]
fn protect(guest: &Puppet, page: Page, protection: i32) {
    let address = guest.regions[0].address as usize + page as usize * PAGE_BYTES;
    // SAFETY: nothing in this process touches that page while it is unreadable.
    assert_eq!(unsafe { libc::mprotect(address as *mut _, PAGE_BYTES, protection) }, 0);
}

/// W5. The failure stands for a host that is out of memory for a while.
#[test]
fn w5_a_read_that_fails_after_the_commit_is_repeated() {
    let (is_unreadable, page) = (Flag::default(), 63 * CHUNK_PAGES);
    let (pair, moves) = start_before(&is_unreadable, Anonymous);
    protect(&pair.old, page, libc::PROT_NONE);
    is_unreadable.raise();
    until("the others have come", || pair.new.allocated_pages() >= page);
    std::thread::sleep(Duration::from_millis(500));
    protect(&pair.old, page, libc::PROT_READ | libc::PROT_WRITE);
    until("the move ends", || moves.into.migration().phase.is_over());
    assert_eq!(moves.into.migration().failure, None);
    pair.assert_differs_in(&[]);
}

/// The page stands for one that is poisoned after the commit.
fn start_and_lose_a_page() -> (Pair, Moves) {
    let is_unreadable = Flag::default();
    let (pair, moves) = start_before(&is_unreadable, Anonymous);
    protect(&pair.old, 63 * CHUNK_PAGES, libc::PROT_NONE);
    is_unreadable.raise();
    (pair, moves)
}

/// The guest might have outlived a machine check for that page, or never have touched it.
#[test]
#[should_panic(expected = "one lost page has cost the whole VM")]
fn known_issue_w1_a_page_that_is_poisoned_after_the_commit_loses_the_vm() {
    let (_pair, moves) = start_and_lose_a_page();
    until("the move ends", || moves.into.migration().phase.is_over());
    assert!(moves.into.migration().failure.is_none(), "one lost page has cost the whole VM");
}

#[test]
fn w5_a_read_that_fails_for_good_after_the_commit_is_given_up_and_the_cause_is_told() {
    let (pair, moves) = start_and_lose_a_page();
    for side in [&moves.into, &moves.out] {
        until("the move ends", || side.migration().phase.is_over());
        let failure = side.migration().failure.expect("the guest runs without that page");
        assert!(failure.message.contains("could not be read"), "{failure:?}");
    }
    assert!(!pair.new.is_alive());
}

#[test]
fn w1_a_guest_with_a_protected_page_stays_and_the_cause_is_told() {
    let [from, to] = [Anonymous, Memfd].map(|backing| [("pc.ram", backing, 5 * CHUNK_PAGES)]);
    let pair = Pair::with_regions(Postcopy::Never, &from, &to);
    touched(&pair.old).for_each(|page| pair.old.write_noise(page));
    protect(&pair.old, SECOND.start, libc::PROT_NONE);
    let moves = pair.start(|_| Fate::Pass);
    until("the move ends", || moves.out.migration().phase.is_over());
    let failure = moves.out.migration().failure.unwrap();
    assert!(failure.message.contains("could not be read"), "{failure:?}");
    pair.stayed(&moves);
}

/// Postcopy begins before the page's turn in the first round, and could never bring it.
#[test]
fn w1_a_guest_with_a_poisoned_page_that_precopy_never_read_stays_on_debians_kernel() {
    decant_nested::test("", || {
        let [from, to] = [Anonymous, Memfd].map(|backing| [("pc.ram", backing, 64 * CHUNK_PAGES)]);
        let mut pair = Pair::with_regions(Postcopy::Auto, &from, &to);
        pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
        (0..pair.old.pages).for_each(|page| pair.old.poke(page, 0, 1));
        poison(&pair.old, pair.old.pages - 3);
        let (into, is_forced) = (pair.receive(), Flag::default());
        let forced = is_forced.clone();
        let out = pair.send(pair.tapped(move |_| {
            forced.wait("postcopy is asked for");
            Fate::Pass
        }));
        out.start_postcopy().unwrap();
        is_forced.raise();
        until("the move ends", || into.migration().phase.is_over());
        assert!(!pair.new.has_run().unwrap(), "the guest was handed over without that page");
        pair.stayed(&Moves { out, into });
    });
}

/// Has `/proc/meminfo` show `file` to this thread, and to those that it starts.
#[allow(unsafe_code)]
fn replace_meminfo(file: &Path) {
    // SAFETY: it touches no memory, and leaves the descriptors shared.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
    let run = |mount: &mut Command| assert!(mount.status().unwrap().success());
    run(Command::new("mount").args(["--make-rprivate", "/"]));
    run(Command::new("mount").arg("--bind").arg(file).arg("/proc/meminfo"));
}

/// Forbidding postcopy is the way off a host whose memory keeps failing.
#[test]
fn w1_a_memory_error_in_the_pause_keeps_the_guest_from_postcopy() {
    let (meminfo, real) = (NamedTempFile::new().unwrap(), read_to_string("/proc/meminfo").unwrap());
    replace_meminfo(meminfo.path());
    let start = |postcopy, kib_before: u32, kib_in_the_pause: u32| {
        let (file, real) = (meminfo.reopen().unwrap(), real.clone());
        let show = move |kib| {
            file.write_all_at(format!("HardwareCorrupted: {kib} kB\n{real}").as_bytes(), 0).unwrap()
        };
        show(kib_before);
        let pair = Pair::new(postcopy);
        // The commit waits for the load.
        *pair.new.on_load.lock() = Some(Box::new(move |_| {
            show(kib_in_the_pause);
            Ok(())
        }));
        let moves = pair.start(|_| Fate::Pass);
        (pair, moves)
    };

    for postcopy in [Postcopy::Force, Postcopy::Auto] {
        let (pair, moves) = start(postcopy, 4, 8);
        until("the move ends", || moves.into.migration().phase.is_over());
        assert!(!pair.new.has_run().unwrap(), "the guest was handed over after the error");
        assert!(pair.stayed(&moves).message.contains("memory error"));
    }
    for (postcopy, kib_before) in [(Postcopy::Never, 4), (Postcopy::Force, 8)] {
        let (pair, moves) = start(postcopy, kib_before, 8);
        pair.moved(&moves);
    }
}

/// A huge-page tmpfs of 64 MiB, as `var-lib-libvirt-qemu-ram.mount` is but for its size.
pub struct Tmpfs(pub &'static Path);

impl Tmpfs {
    pub fn mount() -> Self {
        let path: &Path = Box::leak(tempfile::tempdir().unwrap().keep().into_boxed_path());
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", "huge=always,size=64M", "ram"]).arg(path);
        assert!(mount.status().unwrap().success());
        Self(path)
    }

    pub fn fill(&self) -> File {
        let mut file = tempfile::tempfile_in(self.0).unwrap();
        while file.write_all(&[1; PAGE_BYTES]).is_ok() {}
        file
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(self.0).status();
        _ = std::fs::remove_dir(self.0);
    }
}

/// In postcopy the balloon frees a chunk that is still owed, and the tmpfs is full for one second.
/// The guest touches nothing meanwhile.
fn the_move_waits_for_room(backing: Backing, fill: impl Fn() -> File, is_allocated: bool) {
    let [from, to] = [Anonymous, backing].map(|backing| [("pc.ram", backing, 5 * CHUNK_PAGES)]);
    let pair = Pair::with_regions(Postcopy::Force, &from, &to);
    if is_allocated {
        touched(&pair.old).for_each(|page| pair.old.write_noise(page));
    }
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        touched(guest).for_each(|page| guest.write_noise(page));
        Ok(())
    }));
    let is_full = Flag::default();
    let full = is_full.clone();
    let moves = start_in_postcopy(&pair, move |frame| {
        if frame.has_data() {
            full.wait("the tmpfs is full");
        }
        Fate::Pass
    });
    until("the guest runs", || pair.new.is_running());
    pair.new.discard(SECOND);
    let other_file = fill();
    is_full.raise();
    std::thread::sleep(Duration::from_secs(1));
    drop(other_file);
    until("the move ends", || moves.into.migration().phase.is_over());
    assert_eq!(moves.into.migration().failure, None);
    until("the guest has arrived", || moves.into.local_state() == LocalState::Running);
    assert!(pair.new.is_alive());
}

/// W4.
#[test]
fn w4_a_move_waits_for_room_for_a_page_that_the_balloon_has_punched() {
    let tmpfs = Tmpfs::mount();
    the_move_waits_for_room(InDirectory(tmpfs.0), || tmpfs.fill(), true);
}

/// The control.
#[test]
fn a_move_waits_for_room_for_a_page_that_was_never_allocated() {
    let tmpfs = Tmpfs::mount();
    the_move_waits_for_room(InDirectory(tmpfs.0), || tmpfs.fill(), false);
}

/// Takes every huge page that nobody has reserved, as a domain that starts would.
fn empty_the_pool() -> File {
    let file = File::from(memfd_create("other", MemfdFlags::HUGETLB).unwrap());
    let bytes = u64::from(CHUNK_PAGES) * PAGE_BYTES as u64;
    (0..).find(|index| fallocate(&file, FallocateFlags::empty(), index * bytes, bytes).is_err());
    file
}

/// W4, on hugetlbfs: a punched page goes back to the pool, with no reservation.
#[test]
fn w4_a_move_waits_for_a_huge_page_that_the_balloon_has_punched_on_debians_kernel() {
    decant_nested::test("hugepages=32", || the_move_waits_for_room(Hugetlb, empty_the_pool, true));
}

/// The source's balloon has freed a private huge page, and its host's pool runs out after the commit.
fn a_freed_private_huge_page_is_sent_without_memory() {
    let [from, to] = [PrivateHugetlb, Memfd].map(|backing| [("pc.ram", backing, 5 * CHUNK_PAGES)]);
    let mut pair = Pair::with_regions(Postcopy::Force, &from, &to);
    pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        touched(guest).for_each(|page| guest.write_noise(page));
        super::kinds::free(guest, SECOND);
        std::mem::forget(empty_the_pool());
        Ok(())
    }));
    let moves = start_in_postcopy(&pair, |_| Fate::Pass);
    until("the move ends", || moves.into.migration().phase.is_over());
    assert_eq!(moves.into.migration().failure, None);
}

/// The control: the kernel keeps the page reserved.
#[test]
fn a_freed_huge_page_of_a_fixed_pool_is_sent_on_debians_kernel() {
    decant_nested::test("hugepages=32", a_freed_private_huge_page_is_sent_without_memory);
}

/// W5.
#[test]
fn w5_a_freed_huge_page_of_an_overcommitted_pool_is_sent_on_debians_kernel() {
    let pool = "sysctl.vm.nr_overcommit_hugepages=32";
    decant_nested::test(pool, a_freed_private_huge_page_is_sent_without_memory);
}

/// W5. A restarted agent opens the RAM in the same way, and in postcopy a failure costs the VM.
#[test]
fn w5_shared_huge_pages_with_a_hole_can_be_opened_when_the_pool_is_empty_on_debians_kernel() {
    decant_nested::test("hugepages=32", || {
        let layout = [("pc.ram", Hugetlb, 5 * CHUNK_PAGES)];
        let guest = Pair::with_regions(Postcopy::Force, &layout, &layout).old;
        (0..guest.pages).for_each(|page| guest.write(page, 1));
        guest.discard(SECOND);
        let _other_domain = empty_the_pool();
        decant_memory::check_regions(guest.attachment().process, &guest.regions).unwrap();
    });
}

/// W1. The guest runs well, and never touches the page that `spoil` makes unreadable.
fn a_guest_with_an_unreadable_page_is_not_killed(backing: Backing, spoil: impl Fn(&Puppet)) {
    let [from, to] = [backing, Memfd].map(|backing| [("pc.ram", backing, 5 * CHUNK_PAGES)]);
    let pair = Pair::with_regions(Postcopy::Never, &from, &to);
    touched(&pair.old).for_each(|page| pair.old.write_noise(page));
    spoil(&pair.old);
    let moves = pair.start(|_| Fate::Pass);
    until("the move ends", || moves.out.migration().phase.is_over());
    let failure = moves.out.migration().failure;
    assert!(failure.as_ref().is_none_or(|it| it.vm_outcome == VmOutcome::Stayed), "{failure:?}");
}

fn poison_a_page(guest: &Puppet) {
    poison(guest, SECOND.start);
}

#[allow(unsafe_code)]
fn poison(guest: &Puppet, page: Page) {
    let ram = match guest.attachment().ram {
        RamLayout::File { address } => address,
        RamLayout::Regions(regions) => regions[0].address,
        RamLayout::Streamed => unreachable!("the engine carries its pages"),
    };
    let page = ram as usize + Span::page(page).bytes().start;
    // SAFETY: nothing in this process touches that page again.
    assert_eq!(unsafe { libc::madvise(page as *mut _, PAGE_BYTES, libc::MADV_HWPOISON) }, 0);
}

/// `MADV_HWPOISON` runs the kernel's own handling of an uncorrected memory error. The test survives
/// its one `SIGBUS`, as QEMU does, which passes it on to the guest as a machine check.
#[test]
fn w1_a_guest_with_a_poisoned_page_is_not_killed_on_debians_kernel() {
    decant_nested::test("", || {
        a_guest_with_an_unreadable_page_is_not_killed(Anonymous, poison_a_page)
    });
}

/// The control: the same error in a shared file leaves the VM where it is.
#[test]
fn a_guest_with_a_poisoned_shared_page_is_not_killed_on_debians_kernel() {
    decant_nested::test("", || a_guest_with_an_unreadable_page_is_not_killed(Memfd, poison_a_page));
}

#[test]
fn w1_a_guest_with_a_freed_huge_page_and_an_empty_pool_is_not_killed_on_debians_kernel() {
    decant_nested::test("sysctl.vm.nr_overcommit_hugepages=32", || {
        a_guest_with_an_unreadable_page_is_not_killed(PrivateHugetlb, |guest| {
            guest.discard(SECOND);
            std::mem::forget(empty_the_pool());
        })
    });
}

/// W3. One of decant's own VMs, whose RAM file the agent reads through a mapping.
#[test]
fn w3_a_poisoned_page_of_a_ram_file_does_not_end_the_agent_on_debians_kernel() {
    decant_nested::test("", || {
        let pair = Pair::new(Postcopy::Never);
        poison_a_page(&pair.old);
        // As a worker reads. The move finds this page sooner, by `pread`, which raises no signal.
        let ram = decant_memory::Ram::open(&pair.old.path).unwrap();
        ram.read(Span::page(SECOND.start), &mut [0; PAGE_BYTES]).unwrap();
        assert!(matches!(ram.check(), Err(decant_memory::Error::Damaged)));
        pair.stayed(&pair.start(|_| Fate::Pass));
    });
}
