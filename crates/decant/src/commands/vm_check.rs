//! `decant vm check`.

use std::fs;
use std::path::PathBuf;

use decant_api::MigrationEngine;
use decant_domain::Libvirt;
use serde::Serialize;

use crate::Error;
use crate::show::Output;

#[derive(Serialize)]
struct Checked {
    file: String,
    carrier: &'static str,
    reasons: Vec<String>,
}

/// Prints nothing unless every file can be read.
pub fn run(files: &[PathBuf], output: Output) -> Result<(), Error> {
    let check = |path: &PathBuf| {
        let file = path.display().to_string();
        let bytes = fs::read(path).map_err(|cause| Error::Unreadable(file.clone(), cause))?;
        let (carrier, reasons) = match str::from_utf8(&bytes) {
            Ok(xml) => Libvirt::forecast(xml),
            Err(_) => (None, vec!["the file is not in UTF-8, as libvirt writes it".into()]),
        };
        let carrier = match carrier {
            Some(MigrationEngine::Decant) => "decant",
            Some(MigrationEngine::Libvirt) => "libvirt",
            None => "none",
        };
        Ok(Checked { file, carrier, reasons })
    };
    let checked = files.iter().map(check).collect::<Result<Vec<_>, Error>>()?;
    output.result(&checked, |all| Vec::from_iter(all.iter().map(describe)).join("\n"));
    Ok(())
}

fn describe(Checked { file, carrier, reasons }: &Checked) -> String {
    let reasons = reasons.iter().map(|it| format!("\n    {}", it.replace(char::is_control, " ")));
    format!("{file}: {carrier}{}", String::from_iter(reasons))
}
