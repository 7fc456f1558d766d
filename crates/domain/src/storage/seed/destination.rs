//! The destination's end of a move's seeding: from Prepare until the devices' state comes, it takes blocks for
//! the copies that the waiting QEMU has open.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use decant_vmm::Process;
use decant_vmm::blocks::{BlockFlows, Intake, Ticket};
use decant_vmm::storage::Storage;
use rustix::net::sockopt::set_socket_send_buffer_size_force;

use super::tap::REQUEST_TIMEOUT;
use super::writer::Writer;
use crate::carrier::sockets::connect_to;
use crate::inventory::descriptors::FileId;
use crate::storage::nbd::{Client, Pool};

/// QEMU serves 100 clients, among which are the mirror's. One disk gains nothing from more than the second number.
const CONNECTIONS: (usize, usize) = (48, 8);

/// Room for a whole request, so that QEMU reads it at one go.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// A copy that is to be seeded.
pub(crate) struct Seeded<'a> {
    /// libvirt's name for its disk's device.
    pub alias: &'a str,
    pub bytes: u64,
    pub is_preallocated: bool,
    /// Where its file is now, which file that must be, and its format. `None` if it is encrypted or a slice.
    pub image: Option<(&'a Path, FileId, &'a str)>,
}

/// Dropping it ends the seeding.
pub(crate) struct Seedbed {
    intake: Arc<dyn Intake>,
    writers: Vec<Arc<Writer>>,
}

impl Seedbed {
    /// Takes blocks from the host `source`. `qemu` exports the copies at `socket`, and has written nothing yet.
    pub fn open(
        (flows, source): (&dyn BlockFlows, &str),
        (qemu, socket): (&Process, &Path),
        copies: &[Seeded<'_>],
    ) -> io::Result<Self> {
        let (storage, mut writers) = (Storage::spawn()?, Vec::new());
        let connections = (CONNECTIONS.0 / copies.len().max(1)).clamp(1, CONNECTIONS.1);
        for Seeded { alias, bytes, is_preallocated, image } in copies {
            let (pid, socket, name) = (qemu.pid(), socket.to_owned(), format!("drive-{alias}"));
            let export = Pool::new(connections, move || {
                let socket = connect_to(&socket, pid)?;
                socket.set_read_timeout(Some(REQUEST_TIMEOUT))?;
                socket.set_write_timeout(Some(REQUEST_TIMEOUT))?;
                _ = set_socket_send_buffer_size_force(&socket, SEND_BUFFER_BYTES);
                Client::open(socket, &name, None)
            });
            let image =
                image.map(|(path, id, format)| open(&storage, path, id).map(|file| (file, format)));
            let image = image.transpose()?;
            writers.push(Arc::new(Writer::open(
                *bytes,
                image,
                Some(export),
                Some(qemu.try_clone()?),
            )?));
            if *is_preallocated {
                writers[writers.len() - 1].preallocate()?;
            }
        }
        let disks = writers.iter().map(|writer| writer.clone() as _).collect();
        Ok(Self { intake: flows.expect(source, disks).map_err(io::Error::other)?, writers })
    }

    pub fn ticket(&self) -> Ticket {
        self.intake.ticket()
    }

    /// Call it before the mirror is connected to an export.
    pub fn leave_to_qemu(&self) -> io::Result<()> {
        self.writers.iter().try_for_each(|writer| writer.leave_to_qemu())
    }
}

impl Drop for Seedbed {
    fn drop(&mut self) {
        self.intake.close();
    }
}

fn open(storage: &Storage, path: &Path, id: FileId) -> io::Result<File> {
    let found = storage.find(path)?;
    if !id.is(&storage.cached_stat(found)?) {
        return Err(io::Error::other(format!("`{}` has been replaced", path.display())));
    }
    File::options().read(true).write(true).open(storage.link_to(found))
}
