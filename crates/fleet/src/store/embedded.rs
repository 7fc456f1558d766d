//! The default store: one redb file. Its file lock is the leader election.

use std::path::Path;
use std::sync::Arc;

use redb::{Database, Error, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Entry, Record};

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");

#[derive(Clone, Debug)]
pub(super) struct Embedded(Arc<Database>);

impl Embedded {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let database = Database::create(path)?;
        commit(&database, Vec::new())?;
        Ok(Self(Arc::new(database)))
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
        let database = self.0.clone();
        let writing = tokio::task::spawn_blocking(move || commit(&database, records));
        writing.await.map_err(std::io::Error::from)?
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
