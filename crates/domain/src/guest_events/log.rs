//! Follows what a domain's QEMU writes to its log.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use decant_libvirt::Domain;
use decant_libvirt::files::LOG_DIRECTORY;

pub struct Log {
    path: PathBuf,
    /// `None` until there is a file.
    file: Option<BufReader<File>>,
    unfinished_line: Vec<u8>,
}

impl Log {
    pub fn from_start(domain: &Domain) -> Self {
        Self::open(Path::new(LOG_DIRECTORY).join(format!("{}.log", domain.name)))
    }

    fn open(path: PathBuf) -> Self {
        Self { file: File::open(&path).ok().map(BufReader::new), path, unfinished_line: Vec::new() }
    }

    pub fn skip_to_end(mut self) -> Self {
        self.file.take_if(|file| file.seek(SeekFrom::End(0)).is_err());
        self
    }

    /// The whole lines that have come since the last call, also if virtlogd has begun a new file.
    pub fn new_lines(&mut self) -> Vec<String> {
        let current = fs::metadata(&self.path).ok().map(|file| file.ino());
        let mut lines = self.read();
        let open = self.file.as_ref().and_then(|file| file.get_ref().metadata().ok());
        if current.is_some() && current != open.map(|file| file.ino()) {
            self.file = File::open(&self.path).ok().map(BufReader::new);
            lines.extend(self.read());
        }
        lines
    }

    fn read(&mut self) -> Vec<String> {
        let (mut lines, line) = (Vec::new(), &mut self.unfinished_line);
        while let Some(file) = &mut self.file
            && file.read_until(b'\n', line).is_ok()
            && line.ends_with(b"\n")
        {
            lines.push(String::from_utf8_lossy(line).trim_end().into());
            line.clear();
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn no_line_is_lost_at_a_rotation() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("web.log");
        let mut file = File::create(&path).unwrap();
        file.write_all(b"old\n").unwrap();
        let mut log = Log::open(path.clone()).skip_to_end();
        file.write_all(b"one\ntw").unwrap();
        assert_eq!(log.new_lines(), ["one"]);
        file.write_all(b"o\n").unwrap();
        fs::rename(&path, path.with_extension("0")).unwrap();
        fs::write(&path, "three\n").unwrap();
        assert_eq!(log.new_lines(), ["two", "three"]);
    }
}
