//! No source files of a crate import each other in a circle.
//!
//! A module and its own submodules do not count, since a `mod.rs` names its parts and holds what
//! they share. Neither does test code.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree};

/// The two sides of the handover, each of which reacts to the other's steps.
const ALLOWED: [&str; 2] = ["protocol::handover::destination", "protocol::handover::source"];

/// A path from the workspace, such as `["engine", "link", "pacer"]`.
type Name = Vec<String>;

/// Collects the paths in one file that start with `crate` or `super`.
struct Imports {
    module: Name,
    found: BTreeSet<Name>,
}

impl Imports {
    fn add(&mut self, path: &[String]) {
        let mut name = match path.first().map(String::as_str) {
            Some("crate") => self.module[..1].to_vec(),
            Some("super") => self.module.clone(),
            _ => return,
        };
        for segment in path {
            match segment.as_str() {
                "crate" | "self" => {}
                "super" => drop(name.pop()),
                _ => name.push(segment.clone()),
            }
        }
        self.found.insert(name);
    }

    fn add_tree(&mut self, prefix: &[String], tree: &UseTree) {
        let with = |ident: &syn::Ident| [prefix, &[ident.to_string()]].concat();
        match tree {
            UseTree::Path(path) => self.add_tree(&with(&path.ident), &path.tree),
            UseTree::Group(group) => group.items.iter().for_each(|it| self.add_tree(prefix, it)),
            UseTree::Name(name) => self.add(&with(&name.ident)),
            UseTree::Rename(rename) => self.add(&with(&rename.ident)),
            UseTree::Glob(_) => self.add(prefix),
        }
    }
}

impl Visit<'_> for Imports {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_tree(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.add(&Vec::from_iter(path.segments.iter().map(|it| it.ident.to_string())));
        visit::visit_path(self, path);
    }

    /// Inline modules hold tests.
    fn visit_item_mod(&mut self, _: &ItemMod) {}
}

/// Adds the text of each file below `directory`, which holds the submodules of `parent`.
fn read_files(directory: &Path, parent: &Name, files: &mut BTreeMap<Name, String>) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let mut module = parent.clone();
        match path.file_stem().unwrap().to_str().unwrap() {
            "mod" | "lib" | "main" => {}
            stem if stem.ends_with("tests") => continue,
            stem => module.push(stem.into()),
        }
        if path.is_dir() {
            read_files(&path, &module, files);
        } else if path.extension().is_some_and(|it| it == "rs") {
            files.insert(module, fs::read_to_string(path).unwrap());
        }
    }
}

/// The files that import themselves by way of others.
fn in_circles(files: &BTreeMap<Name, String>) -> Vec<String> {
    let file_of = |name: &Name| {
        (1..=name.len()).rev().find_map(|len| files.get_key_value(&name[..len])).map(|it| it.0)
    };
    let mut imports = BTreeMap::new();
    for (module, text) in files {
        let mut visitor = Imports { module: module.clone(), found: BTreeSet::new() };
        visitor.visit_file(&syn::parse_file(text).unwrap());
        let is_kin = |other: &Name| other.starts_with(module) || module.starts_with(other);
        let others = visitor.found.iter().filter_map(file_of).filter(|other| !is_kin(other));
        imports.insert(module, Vec::from_iter(others));
    }
    let reaches_itself = |start: &&Name| {
        let (mut seen, mut next) = (BTreeSet::new(), imports[start].clone());
        while let Some(file) = next.pop() {
            if seen.insert(file) {
                next.extend(&imports[file]);
            }
        }
        seen.contains(start)
    };
    files.keys().filter(reaches_itself).map(|module| module.join("::")).collect()
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap() {
        let entry = entry.unwrap();
        let name = vec![entry.file_name().into_string().unwrap()];
        read_files(&entry.path().join("src"), &name, &mut files);
    }
    // Equality also shows that the search finds a circle where there is one.
    assert_eq!(in_circles(&files), ALLOWED, "move what these files share into a file of its own");
}
