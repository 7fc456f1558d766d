//! A guest file's `contents`: where the data in its pages comes from.

use std::fmt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::{Invalid, require};

/// The dumps that `guests/corpus/recipes` can build.
pub const CORPUS: [&str; 8] =
    ["pgbench", "pgshop", "redis", "jvm", "build", "nginx", "mariadb", "python"];

/// Where the data in a guest's pages comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub enum Contents {
    /// A generator.
    #[default]
    Random,
    /// One of [`CORPUS`].
    Corpus(String),
    /// Any file, taken as a dump of memory.
    File(PathBuf),
}

impl Contents {
    /// Makes a file's path absolute, from the directory of the workload that names it.
    pub(super) fn resolve(&mut self, directory: &Path) -> Result<(), Invalid> {
        let Self::File(path) = self else { return Ok(()) };
        *path = std::path::absolute(directory.join(&*path)).map_err(Invalid::new)?;
        let (names, missing) = (CORPUS.join(", "), path.display());
        require(
            path.is_file(),
            format_args!("`contents` must be random, {names} or a file, and {missing} is no file"),
        )
    }
}

impl From<String> for Contents {
    fn from(text: String) -> Self {
        match text.as_str() {
            name if CORPUS.contains(&name) => Self::Corpus(text),
            "random" => Self::Random,
            _ => Self::File(text.into()),
        }
    }
}

impl From<Contents> for String {
    fn from(contents: Contents) -> Self {
        contents.to_string()
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Random => f.write_str("random"),
            Self::Corpus(name) => f.write_str(name),
            Self::File(path) => path.display().fmt(f),
        }
    }
}
