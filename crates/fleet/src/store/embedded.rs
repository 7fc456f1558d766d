//! The default store: one redb file. Its file lock is the leader election.

use std::fs::File;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use decant_threads::Reserved;
use redb::{Database, Error, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Entry, Record};

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");

#[derive(Clone, Debug)]
pub(super) struct Embedded(Arc<Database>);

impl Embedded {
    pub fn open(path: &Path) -> Result<Self, Error> {
        // Whoever can open the file can take its lock, and so keep every controller from leading.
        let file = File::options().create(true).append(true).mode(0o600).open(path)?;
        let mode = file.metadata()?.permissions().mode();
        // Only its owner may change an older store's mode, and anyone else was let in on purpose.
        _ = file.set_permissions(PermissionsExt::from_mode(mode & !0o007));
        let database = Database::create(path)?;
        commit(&database, Vec::new())?;
        Ok(Self(Arc::new(database)))
    }

    pub fn open_existing(path: &Path) -> Result<Self, Error> {
        Ok(Self(Arc::new(Database::open(path)?)))
    }

    pub fn load(&self) -> Result<Vec<Entry>, Error> {
        let table = self.0.begin_read()?.open_table(RECORDS)?;
        let entries = table.iter()?.map(|entry| {
            let (key, value) = entry?;
            Ok((key.value().into(), value.value().into()))
        });
        entries.collect()
    }

    pub async fn write(&self, records: Vec<Record>) -> Result<(), Error> {
        // A failed write would end the term, so without a thread this one waits for the disk.
        let Ok(thread) = Reserved::new("store") else { return commit(&self.0, records) };
        let (database, (done, outcome)) = (self.0.clone(), tokio::sync::oneshot::channel());
        thread.run(move || {
            let committed = commit(&database, records);
            // Whoever has heard of the write may close the file and open it again.
            drop(database);
            _ = done.send(committed);
        });
        outcome.await.expect("a commit does not panic")
    }
}

fn commit(database: &Database, records: Vec<Record>) -> Result<(), Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(RECORDS)?;
    for (key, value) in records {
        match value {
            Some(value) => table.insert(&*key, &*value)?,
            None => table.remove(&*key)?,
        };
    }
    drop(table);
    Ok(transaction.commit()?)
}
