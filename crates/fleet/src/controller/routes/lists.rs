//! The API of [`decant_api::lists`]. The fleet is locked only to take a snapshot.

use std::sync::Arc;

use axum::Router;
use axum::response::Response;
use decant_api::ProblemKind;
use decant_api::lists::{HostQuery, ListQuery, MigrationQuery, VmQuery};
use decant_http::routes::controller as route;
use decant_http::{ErrorResponse, Query, RouterExt};

use super::{CurrentLeader, Leading};
use crate::controller::leader::Leader;
use crate::controller::pages::{Cursor, Snapshot};
use crate::state::Fleet;

/// Work on more entries than this gets a thread, so that it holds up no order.
const MAX_INLINE: usize = 10_000;

pub(super) type Answer = Result<Response, ErrorResponse>;

pub(super) fn router() -> Router<CurrentLeader> {
    Router::new().on(route::HOSTS, hosts).on(route::VMS, vms).on(route::MIGRATIONS, migrations)
}

async fn hosts(Leading(leader): Leading, Query(query): Query<HostQuery>) -> Answer {
    let snapshot = async {
        let mut hosts = leader.view(|it| it.read(Fleet::hosts)).await;
        hosts.retain(|host| query.matches(host));
        Ok(hosts)
    };
    page(&leader, "hosts", query.clone(), snapshot).await
}

async fn vms(Leading(leader): Leading, Query(query): Query<VmQuery>) -> Answer {
    let snapshot = async {
        let (all, changes) = leader.view(|it| it.update(Fleet::vm_snapshot_to_save)).await;
        let query = query.clone();
        leader.saved_up_to(changes).await?;
        work_on(all.count_at_most(), move || all.select(|vm| query.matches(vm))).await
    };
    page(&leader, "vms", query.clone(), snapshot).await
}

async fn migrations(Leading(leader): Leading, Query(query): Query<MigrationQuery>) -> Answer {
    let snapshot = async {
        let query = query.clone();
        let list = leader.view(move |it| it.read(|fleet| fleet.migrations_where(&query))).await;
        leader.once_durable(list).await
    };
    page(&leader, "migrations", query.clone(), snapshot).await
}

/// The page that `query` asks for. `snapshot` is awaited only for the first.
pub(super) async fn page<T: Snapshot + 'static>(
    leader: &Arc<Leader>,
    list: &'static str,
    mut query: impl ListQuery,
    snapshot: impl Future<Output = Result<T, ErrorResponse>>,
) -> Answer {
    let (&mut limit, cursor) = query.paging();
    let cursor = match cursor {
        Some(cursor) => leader.pages.find(list, cursor)?,
        None => Cursor::first(list, snapshot.await?),
    };
    let leader = leader.clone();
    work_on(cursor.places(limit).len(), move || leader.pages.read(cursor, limit)).await
}

pub(super) async fn work_on<T: Send + 'static>(
    entries: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ErrorResponse> {
    match entries {
        ..=MAX_INLINE => Ok(work()),
        _ => (decant_http::blocking("list", work).await)
            .map_err(|error| ErrorResponse::new(ProblemKind::Unavailable, error)),
    }
}
