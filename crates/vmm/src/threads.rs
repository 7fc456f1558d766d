//! What `/proc` tells of a VMM's threads. Reading it never interrupts them.

use std::collections::BTreeSet;
use std::{fs, io};

/// One thread of a process. It may exit at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Thread {
    pid: i32,
    pub id: i32,
}

/// Where a thread was at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// On a CPU or waiting for one, in a system call or not.
    Running,
    /// Asleep in this system call, or with -1 in none.
    Blocked(libc::c_long),
    Exited,
}

/// Every thread that `pid` has throughout the call, and perhaps some that come or go during it.
pub fn list(pid: i32) -> io::Result<BTreeSet<Thread>> {
    let list_once = || -> io::Result<BTreeSet<_>> {
        let names = fs::read_dir(format!("/proc/{pid}/task"))?.map(|entry| Ok(entry?.file_name()));
        let names: Vec<_> = names.collect::<io::Result<_>>()?;
        Ok(names
            .iter()
            .filter_map(|it| Some(Thread { pid, id: it.to_str()?.parse().ok()? }))
            .collect())
    };
    let count = || {
        let status = fs::read(format!("/proc/{pid}/status"))?;
        let status = String::from_utf8_lossy(&status);
        let count = status.lines().find_map(|it| it.strip_prefix("Threads:")?.trim().parse().ok());
        count.ok_or_else(|| io::Error::other("its threads cannot be counted"))
    };
    list_all(list_once, count)
}

/// When a thread exits during a listing the kernel may skip another, and do so every time. The threads
/// that two listings share were there when they were counted in between, so the count shows if they are all.
fn list_all<T: Ord>(
    mut list: impl FnMut() -> io::Result<BTreeSet<T>>,
    mut count: impl FnMut() -> io::Result<usize>,
) -> io::Result<BTreeSet<T>> {
    let mut earlier = list()?;
    for _ in 0..1000 {
        let (count, later) = (count()?, list()?);
        if earlier.intersection(&later).count() == count {
            return Ok(later);
        }
        earlier = later;
    }
    Err(io::Error::other("its threads come and go too fast to be listed"))
}

impl Thread {
    pub fn name(self) -> Option<String> {
        self.read("comm").ok()
    }

    pub fn activity(self) -> io::Result<Activity> {
        let text = match self.read("syscall") {
            Err(_) if !fs::exists(self.path(""))? => return Ok(Activity::Exited),
            text => text?,
        };
        match text.split_whitespace().next().unwrap_or_default() {
            "running" => Ok(Activity::Running),
            number => number.parse().map(Activity::Blocked).map_err(io::Error::other),
        }
    }

    /// How many read and write calls the thread has completed (`syscr` and `syscw`), if the kernel
    /// counts them.
    pub fn completed_io_calls(self) -> Option<u64> {
        let text = self.read("io").ok()?;
        let count = |key| text.lines().find_map(|line| line.strip_prefix(key)?.parse::<u64>().ok());
        Some(count("syscr: ")? + count("syscw: ")?)
    }

    fn read(self, file: &str) -> io::Result<String> {
        fs::read_to_string(self.path(file))
    }

    fn path(self, file: &str) -> String {
        format!("/proc/{}/task/{}/{file}", self.pid, self.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn k14_a_thread_that_two_listings_in_a_row_miss_is_found() {
        let mut listings = [&[1, 3][..], &[1, 3], &[1, 2, 3], &[1, 2, 3]].into_iter();
        let list = || Ok(BTreeSet::from_iter(listings.next().unwrap()));
        assert!(list_all(list, || Ok(3)).unwrap().contains(&2));
    }
}
