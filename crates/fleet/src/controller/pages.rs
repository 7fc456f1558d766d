//! Keeps the snapshots that lists are being read from, so that all pages of a list show one moment.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::response::{AppendHeaders, IntoResponse, Response};
use decant_api::ProblemKind;
use decant_api::lists::CURSOR_HEADER;
use decant_http::{ErrorResponse, Json};
use parking_lot::Mutex;
use serde::Serialize;

use crate::state::{MoveList, VmList};

/// A snapshot is kept for this long after a page of it was last asked for.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Beyond about this many bytes of snapshots, those that have been idle for longest go.
const MAX_BYTES: usize = 128 << 20;
/// What a snapshot counts for at least, which bounds their number.
const MIN_BYTES: usize = MAX_BYTES / 256;

/// A list at one moment.
pub(super) trait Snapshot: Send + Sync + std::fmt::Debug {
    fn count(&self) -> usize;
    /// About how much memory it has to itself.
    fn bytes(&self) -> usize;
    fn page(&self, places: Range<usize>) -> Response;
}

impl<T: Serialize + Send + Sync + std::fmt::Debug> Snapshot for Vec<T> {
    fn count(&self) -> usize {
        self.len()
    }

    fn bytes(&self) -> usize {
        2 * size_of_val(self.as_slice())
    }

    fn page(&self, places: Range<usize>) -> Response {
        Json(&self[places]).into_response()
    }
}

impl Snapshot for VmList {
    fn count(&self) -> usize {
        self.count()
    }

    fn bytes(&self) -> usize {
        self.count() * size_of::<[usize; 2]>()
    }

    fn page(&self, places: Range<usize>) -> Response {
        Json(self.page(places)).into_response()
    }
}

impl Snapshot for MoveList {
    fn count(&self) -> usize {
        self.count()
    }

    fn bytes(&self) -> usize {
        self.count() * size_of::<usize>()
    }

    fn page(&self, places: Range<usize>) -> Response {
        Json(Vec::from_iter(self.page(places))).into_response()
    }
}

/// A place in a snapshot.
#[derive(Clone, Debug)]
pub(super) struct Cursor {
    /// The name of the list, so that no cursor serves for another.
    list: &'static str,
    id: u64,
    snapshot: Arc<dyn Snapshot>,
    start: usize,
}

impl Cursor {
    pub fn first(list: &'static str, snapshot: impl Snapshot + 'static) -> Self {
        Self { list, id: rand::random(), snapshot: Arc::new(snapshot), start: 0 }
    }

    /// The places of the page that starts here.
    pub fn places(&self, limit: Option<NonZeroUsize>) -> Range<usize> {
        let end = self.start.saturating_add(limit.map_or(usize::MAX, NonZeroUsize::get));
        self.start..end.min(self.snapshot.count())
    }
}

/// The snapshots that have pages left, each with when it was last read. The latest comes last.
#[derive(Debug, Default)]
pub(super) struct Pages(Mutex<VecDeque<(Cursor, Instant)>>);

impl Pages {
    pub fn find(&self, list: &str, cursor: &str) -> Result<Cursor, ErrorResponse> {
        let parse =
            |(id, start): (&str, &str)| u64::from_str_radix(id, 16).ok().zip(start.parse().ok());
        let Some((id, start)) = cursor.split_once('-').and_then(parse) else {
            let advice = format!("`cursor` must be the `{CURSOR_HEADER}` header of the last page");
            return Err(ErrorResponse::new(ProblemKind::Invalid, advice));
        };
        let kept = self.0.lock();
        let is_meant = |it: &&Cursor| (it.list, it.id) == (list, id) && start < it.snapshot.count();
        let found = kept.iter().map(|(it, _)| it).find(is_meant);
        found.map(|it| Cursor { start, ..it.clone() }).ok_or_else(|| {
            let advice =
                "the cursor has expired, or is another list's or leader's; start the list again";
            ErrorResponse::new(ProblemKind::Conflict, advice)
        })
    }

    /// The page at `cursor`. Its snapshot is kept if others follow.
    pub fn read(&self, cursor: Cursor, limit: Option<NonZeroUsize>) -> Response {
        let places = cursor.places(limit);
        let next = (places.end < cursor.snapshot.count())
            .then(|| (CURSOR_HEADER, format!("{:x}-{}", cursor.id, places.end)));
        let mut kept = self.0.lock();
        kept.retain(|(it, _)| it.id != cursor.id);
        kept.extend(next.is_some().then(|| (cursor.clone(), Instant::now())));
        let bytes = |(it, _): &(Cursor, _)| it.snapshot.bytes().max(MIN_BYTES);
        while kept.len() > 1 && kept.iter().map(bytes).sum::<usize>() > MAX_BYTES {
            kept.pop_front();
        }
        drop(kept);
        (AppendHeaders(next), cursor.snapshot.page(places)).into_response()
    }

    /// Drops the snapshots that nobody reads, for ever.
    pub async fn keep_expiring(&self) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.0.lock().retain(|(_, read_at)| read_at.elapsed() < IDLE_TIMEOUT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abandoned_lists_are_bounded_and_do_not_push_out_one_that_is_being_read() {
        let (pages, one) = (Pages::default(), NonZeroUsize::new(1));
        let next =
            |cursor| pages.read(cursor, one).headers()[CURSOR_HEADER].to_str().unwrap().to_owned();
        let begin = || next(Cursor::first("list", vec![0; 2000]));
        let (abandoned, mut followed) = (begin(), begin());
        for _ in 0..1000 {
            begin();
            followed = next(pages.find("list", &followed).unwrap());
        }
        assert_eq!(pages.0.lock().len(), MAX_BYTES / MIN_BYTES);
        assert_eq!(pages.find("list", &abandoned).unwrap_err().0.kind, ProblemKind::Conflict);
    }
}
