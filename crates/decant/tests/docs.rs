//! The manual's links, in the repository and as the package has it; and the runbook's commands.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn pages_in(directory: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(directory).unwrap().map(|file| file.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == "md")).collect()
}

/// The anchors of a page's headings, as GitHub makes them.
fn anchors(page: &str) -> Vec<String> {
    let headings = page.lines().filter(|line| line.starts_with('#'));
    let is_kept = |it: &char| it.is_alphanumeric() || " -_".contains(*it);
    let words = headings.map(|it| it.trim_start_matches('#').trim().chars().filter(is_kept));
    words.map(|it| it.collect::<String>().to_lowercase().replace(' ', "-")).collect()
}

fn broken_links(pages: &[PathBuf]) -> Vec<String> {
    assert!(pages.len() > 20, "the manual is not there");
    let mut broken = Vec::new();
    for page in pages {
        let text = fs::read_to_string(page).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.starts_with("https:")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            let has_anchor = |text: String| anchors(&text).iter().any(|it| it == anchor);
            let is_there = match anchor {
                "" => target.exists(),
                _ => fs::read_to_string(&target).is_ok_and(has_anchor),
            };
            if !is_there {
                broken.push(format!("{}: {link}", page.file_name().unwrap().display()));
            }
        }
    }
    broken
}

#[test]
fn every_link_in_the_manual_leads_somewhere() {
    let pages = ["", "docs", "checks"].map(|directory| pages_in(&root().join(directory)));
    assert_eq!(broken_links(&pages.concat()), [""; 0]);
}

#[test]
fn every_link_in_the_packages_manual_stays_inside_it() {
    let copy = tempfile::tempdir().unwrap();
    let status = Command::new(root().join("packaging/copy-docs")).arg(copy.path()).status();
    assert!(status.unwrap().success());
    assert!(copy.path().join("README.md").exists());
    assert_eq!(broken_links(&pages_in(copy.path())), [""; 0]);
}

#[test]
fn the_runbooks_upgrades_install_a_kernel_that_is_a_new_package() {
    let host = tempfile::tempdir().unwrap();
    let path = host.path().display();
    let kernel = |version: u8, more: &str| {
        let rest = format!("Version: {version}\nArchitecture: all\n{more}\n\n");
        format!("Package: linux-{version}\n{rest}Package: linux\nDepends: linux-{version}\n{rest}")
    };
    for (file, text) in [
        ("var/lib/dpkg/status", kernel(1, "Status: install ok installed")),
        ("mirror/Packages", kernel(2, "Filename: linux.deb\nSize: 1")),
        ("etc/apt/sources.list", format!("deb [trusted=yes] file:{path}/mirror ./\n")),
        ("apt.conf", format!("Dir \"{path}\"; Dir::State::status \"{path}/var/lib/dpkg/status\";")),
        ("var/lib/apt/lists/lock", String::new()),
        ("var/cache/apt/archives/lock", String::new()),
    ] {
        let file = host.path().join(file);
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, text)).unwrap();
    }
    let apt = |words: &str| {
        let mut apt = Command::new("apt-get");
        apt.args(words.split_whitespace()).env("APT_CONFIG", host.path().join("apt.conf"));
        let output = apt.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    apt("update");
    let runbook = fs::read_to_string(root().join("docs/runbook.md")).unwrap();
    let commands =
        runbook.split("apt-get ").skip(1).filter_map(|it| it.split(['&', '\'', '\n']).next());
    let upgrades = Vec::from_iter(commands.filter(|it| it.contains("upgrade")));
    assert!(!upgrades.is_empty());
    for upgrade in upgrades {
        assert!(apt(&format!("--simulate {upgrade}")).contains("Inst linux-2 "), "{upgrade}");
    }
}
