//! The backing files of a VM that the first release launched.
//!
//! Its QEMU followed the names in its images, so its settings list no chain. A destination follows
//! no such name. So the source tells it what QEMU has open, and the chain joins the settings there.

use std::path::PathBuf;

use decant_api::disks::{Image, Unlisted};
use serde_json::{Value, json};

/// The backing files in the answer to `query-block`, nearest first.
pub fn unlisted(drives: &Value) -> Vec<(PathBuf, Unlisted)> {
    let mut found = Vec::new();
    for medium in drives.as_array().into_iter().flatten().map(|drive| &drive["inserted"]) {
        let name = medium["node-name"].as_str().and_then(|name| name.strip_prefix("disk"));
        let Some(disk) = name.and_then(|index| index.parse().ok()) else { continue };
        let mut image = &medium["image"]["backing-image"];
        while let (Some(path), Some(format)) =
            (image["filename"].as_str(), image["format"].as_str())
        {
            found.push((path.into(), Unlisted { disk, format: format.into() }));
            image = &image["backing-image"];
        }
    }
    found
}

/// A VM's settings, with the backing files that its source has found and they do not list.
pub fn with_backing(settings: &Value, images: &[Image]) -> Value {
    let mut settings = settings.clone();
    let disks = settings.get_mut("disks").and_then(Value::as_array_mut).into_iter().flatten();
    for (index, disk) in disks.enumerate() {
        let describe = |image: &Image| {
            let unlisted = image.unlisted.as_ref().filter(|it| it.disk == index)?;
            Some(json!({ "path": image.path, "format": unlisted.format }))
        };
        let chain = Vec::from_iter(images.iter().filter_map(describe));
        if let Some(disk) = disk.as_object_mut().filter(|_| !chain.is_empty()) {
            disk.entry("backing").or_insert(chain.into());
        }
    }
    settings
}

#[cfg(test)]
mod tests {
    use decant_api::disks::Expected;

    use super::*;

    #[test]
    fn the_chain_that_qemu_has_open_joins_the_settings() {
        let base = json!({ "filename": "/base", "format": "raw" });
        let middle = json!({ "filename": "/middle", "format": "qcow2", "backing-image": base });
        let drives = json!([
            { "inserted": { "node-name": "disk0", "image": { "filename": "/a" } } },
            { "inserted": { "node-name": "disk1", "image": { "backing-image": middle } } },
        ]);
        let image = |(path, unlisted)| {
            let expected = Expected::Unmarked { lock: None, inode: None, bytes: None };
            Image { path, volume: None, unlisted: Some(unlisted), only_defined: false, expected }
        };
        let images = Vec::from_iter(unlisted(&drives).into_iter().map(image));
        let settings =
            with_backing(&json!({ "disks": [{ "path": "/a" }, { "path": "/b" }] }), &images);
        let chain =
            json!([{ "path": "/middle", "format": "qcow2" }, { "path": "/base", "format": "raw" }]);
        assert_eq!(
            settings["disks"],
            json!([{ "path": "/a" }, { "path": "/b", "backing": chain }])
        );
    }
}
