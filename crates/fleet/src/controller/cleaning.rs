//! Removes a host's old disks, as far as their guests' hosts vouch for them.

use decant_api::ProblemKind;
use decant_api::cleaning::{
    CleanHost, Cleaned, CleaningOutcome, OldDisk, RemoveOldDisk, SetAsideFile,
};
use decant_http::{Error, ErrorResponse};
use futures_util::{StreamExt, stream};

use super::leader::Leader;
use crate::state::{Keep, check_lineage, make_printable};

const FILES_AT_ONCE: usize = 4;

impl Leader {
    pub(super) async fn clean(
        &self,
        host: &str,
        request: CleanHost,
        is_dry_run: bool,
    ) -> Result<Vec<Cleaned>, ErrorResponse> {
        self.read(|fleet| fleet.host(host))?;
        let files = match self.ask(host, async |agent| agent.set_aside().await).await {
            Err(Error::Refused(problem)) if problem.kind == ProblemKind::NotFound => {
                let why =
                    format!("the agent of host `{host}` is too old to be cleaned; upgrade it");
                return Err(ErrorResponse::new(ProblemKind::Conflict, why));
            }
            files => files?,
        };
        let clean = async |file: SetAsideFile| {
            let outcome = match self.vouch_for(&file, request).await {
                Err(keep) => CleaningOutcome::Kept { why: printable(keep.to_string()) },
                Ok(_) if is_dry_run => CleaningOutcome::Removed,
                Ok(disk) => self.remove_old_disk(host, &file.path, disk).await,
            };
            let (vm, path) = (file.disk.map(|disk| printable(disk.vm)), printable(file.path));
            Cleaned { host: host.into(), path, bytes: file.bytes, vm, outcome }
        };
        Ok(stream::iter(files).map(clean).buffered(FILES_AT_ONCE).collect().await)
    }

    async fn vouch_for<'f>(
        &self,
        file: &'f SetAsideFile,
        request: CleanHost,
    ) -> Result<&'f OldDisk, Keep> {
        let (disk, host) = self.read(|fleet| fleet.voucher_for(file, request))?;
        let uuid = disk.uuid.clone();
        let lineage = self.ask(&host, async move |agent| agent.lineage(&uuid).await).await;
        let lineage = lineage.map_err(|error| Keep::Unvouched(error.to_string()))?;
        check_lineage(disk, &host, &lineage).map(|()| disk)
    }

    async fn remove_old_disk(&self, host: &str, path: &str, disk: &OldDisk) -> CleaningOutcome {
        let order = RemoveOldDisk { path: path.into(), left_by: disk.left_by };
        match self.ask(host, async move |agent| agent.remove_old_disk(&order).await).await {
            Ok(()) => CleaningOutcome::Removed,
            Err(Error::Refused(problem)) if problem.kind == ProblemKind::Conflict => {
                CleaningOutcome::Kept { why: problem.message }
            }
            Err(error) => CleaningOutcome::Failed { why: error.to_string() },
        }
    }
}

fn printable(mut text: String) -> String {
    make_printable(&mut text);
    text
}
