//! What a source must still do to a definition, and to local disks, if its QEMU ends in mid-move, as in a power cut.
//!
//! Only the destination knows whether the VM has left, so the controller passes its word on, or the
//! source of a proxy's move asks. Until then the definition stays, with its autostart off.
//! Unlike the move's record, this outlives a reboot.
//!
//! Release 0.1 kept such a file on a destination too, since it defined a domain before that ran. Those
//! files are still read: the definition goes once the source has the VM again, if it has that release's mark.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_api::MigrationId;
use decant_domain::definition::{self, Stamp};
use decant_domain::{Departure, Libvirt, with_room};
use decant_libvirt::{Domain, State};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Has a file for each domain, which its next move replaces.
const DIRECTORY: &str = "/var/lib/libvirt/decant-leaving";

/// After a boot, libvirtd may come up later than the agent.
const TRIES: u32 = 120;

/// Keeps [`settle_arrivals`] from undoing what a later move writes.
static LOCK: Mutex<()> = Mutex::new(());

#[derive(Serialize, Deserialize)]
struct Leftover {
    id: MigrationId,
    name: String,
    uuid: String,
    stamp: Stamp,
    autostart: bool,
    #[serde(default)]
    asked: Option<Asked>,
    /// Release 0.1 wrote it as the destination. The stamp is `Absent` until the move is over here.
    #[serde(default)]
    is_arrival: bool,
}

/// The other host of a move that no controller ordered. The field's name is that of older files.
#[derive(Serialize, Deserialize)]
pub struct Asked {
    pub destination: String,
    pub host: String,
    /// Whether the caller wants the definition to stay, wherever the VM is.
    pub keeps_definition: bool,
}

fn path(uuid: &str) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{uuid}.json"))
}

/// Call it before the definition is touched, and then [`follow_stamp`].
pub fn save(
    id: MigrationId,
    domain: &Domain,
    (stamp, autostart): (Stamp, bool),
    asked: Option<Asked>,
) -> io::Result<()> {
    let (name, uuid) = (domain.name.clone(), domain.uuid.to_string());
    let _lock = LOCK.lock();
    write(&Leftover { id, name, uuid, stamp, autostart, asked, is_arrival: false })
}

/// Keeps the stamp that was `saved` for a move up to date. A failure only leaves the definition here.
pub fn follow_stamp(id: MigrationId, departure: &Departure, saved: Stamp) {
    departure.on_stamp(move |stamp| {
        // The guest may be paused, so most moves must not wait for the disk.
        if stamp == saved {
            return;
        }
        let _lock = LOCK.lock();
        if let Some(Err(error)) = find(id).map(|it| write(&Leftover { stamp, ..it })) {
            tracing::warn!(%id, %error, "a power cut would leave its definition here");
        }
    });
}

/// Forgets the arrivals that have left no definition, or whose guests run. Of the others it records the
/// definition, so that no later one is removed. `is_seen_to` is `None` while a move has the domain.
pub fn settle_arrivals(is_seen_to: impl Fn(&str) -> Option<bool>) -> io::Result<()> {
    let _lock = LOCK.lock();
    for it in all().filter(|it| it.is_arrival) {
        let (Some(is_seen_to), Ok(uuid)) = (is_seen_to(&it.name), it.uuid.parse()) else {
            continue;
        };
        let domain = Domain { name: it.name.clone(), uuid };
        let stamp = Stamp::of(&domain).map_err(io::Error::other)?;
        if is_seen_to || stamp == Stamp::Absent {
            forget(&domain);
        } else if it.stamp == Stamp::Absent {
            write(&Leftover { stamp, ..it })?;
        }
    }
    Ok(())
}

fn write(leftover: &Leftover) -> io::Result<()> {
    let (path, directory) = (path(&leftover.uuid), Path::new(DIRECTORY));
    let draft = path.with_extension("new");
    with_room(|| {
        fs::create_dir_all(directory)?;
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(leftover)?).and_then(|()| file.sync_all())?;
        fs::rename(&draft, &path)
    })?;
    directory.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())
}

/// The move has left the definition as it should be.
pub fn forget(domain: &Domain) {
    _ = fs::remove_file(path(&domain.uuid.to_string()));
}

/// As [`forget`], unless a later move has replaced the file.
pub fn forget_move(id: MigrationId) {
    if let Some(Leftover { name, uuid, .. }) = find(id)
        && let Ok(uuid) = uuid.parse()
    {
        forget(&Domain { name, uuid });
    }
}

/// The moves that have not seen to their definitions, each with its domain's name.
pub fn list() -> Vec<(MigrationId, String)> {
    let due = all().filter(|it| !it.is_arrival || it.stamp != Stamp::Absent);
    due.map(|it| (it.id, it.name)).collect()
}

/// Whom to ask about such a move, if no controller ordered it.
pub fn asked(id: MigrationId) -> Option<Asked> {
    find(id)?.asked
}

/// In the background: removes the definition if the VM `is_elsewhere`, or gives it its autostart back.
pub fn tidy(libvirt: Libvirt, id: MigrationId, is_elsewhere: bool) {
    let tidy = move || {
        let Some(Leftover { name, uuid, stamp, autostart, asked, is_arrival, .. }) = find(id)
        else {
            return Ok(());
        };
        // An arrival that is not over, or not settled. The host will ask once it is.
        if is_arrival && stamp == Stamp::Absent {
            return Ok(());
        }
        let (domain, mut connection) = (Domain { name, uuid: uuid.parse()? }, libvirt.connect()?);
        if is_elsewhere {
            // Its old QEMU may be ending, or a later move's starting. The controller will ask again.
            if connection.active_domains()?.contains(&domain)
                && connection.state(&domain)? != State::Running
            {
                return Ok(());
            }
            if is_arrival && !definition::is_marked_as_arrived(&domain, stamp) {
                if !connection.active_domains()?.contains(&domain) {
                    let vm = &domain.name;
                    tracing::warn!(vm, "keeping a definition that may not be the move's");
                    // The VM runs elsewhere, so a reboot must not start it here.
                    definition::set_autostart(&mut connection, &domain, false)?;
                }
            } else if !asked.is_some_and(|it| it.keeps_definition) {
                definition::undefine_inactive(&mut connection, &domain, Some(stamp))?;
                if !is_arrival && !connection.active_domains()?.contains(&domain) {
                    libvirt.set_aside_disks(&domain);
                }
            }
        } else {
            libvirt.put_back_disks(&domain)?;
            if autostart {
                definition::set_autostart(&mut connection, &domain, true)?;
            }
        }
        forget_move(id);
        Ok::<_, Box<dyn std::error::Error>>(())
    };
    decant_threads::BACKGROUND.run("tidy", move || {
        for tries_left in (0..TRIES).rev() {
            match tidy() {
                Ok(()) => return,
                Err(error) if tries_left == 0 => {
                    tracing::warn!(%id, error, "cannot tidy a definition")
                }
                Err(_) => std::thread::sleep(Duration::from_secs(1)),
            }
        }
    });
}

fn find(id: MigrationId) -> Option<Leftover> {
    all().find(|it| it.id == id)
}

fn all() -> impl Iterator<Item = Leftover> {
    let files = fs::read_dir(DIRECTORY).into_iter().flatten().flatten().map(|it| it.path());
    let finished = files.filter(|it| it.extension().is_some_and(|it| it == "json"));
    finished.filter_map(|it| serde_json::from_slice(&fs::read(it).ok()?).ok())
}
