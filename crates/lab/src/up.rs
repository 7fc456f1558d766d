//! Starts a fleet and leaves it for use by hand.

use std::convert::Infallible;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use tokio::net::TcpStream;

use crate::faults::Faults;
use crate::guest::wire::Event;
use crate::progress::progress;
use crate::sandbox::path_from_outside;
use crate::testbed::{Options, Testbed, Trust};
use crate::workload::Fleet;

/// Runs until the sandbox is ended. Standard output is for a shell to evaluate.
pub fn up(fleet: Fleet, options: Options) -> Result<Infallible> {
    let door = Door::open()?;
    progress(format_args!("starting {} hosts and {} VMs", fleet.hosts.len(), fleet.vms.len()));
    let testbed = Testbed::start(fleet, options)?;
    testbed.boot()?;
    let _faults = Faults::arm(&testbed);
    door.serve(&testbed)
}

/// A port on the machine's own loopback that leads to a testbed's controller.
pub(crate) struct Door(TcpListener);

impl Door {
    /// Call this before starting the testbed, which takes the thread to another network.
    pub fn open() -> Result<Self> {
        Ok(Self(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?))
    }

    /// Prints how to point the CLI at the testbed, and forwards its connections.
    pub fn serve(self, testbed: &Arc<Testbed>) -> Result<Infallible> {
        println!("export DECANT_CONTROLLER={}", self.0.local_addr()?);
        match testbed.trust.directory(&Trust::operator())? {
            Some(certs) => println!("export DECANT_CERTS={}", path_from_outside(&certs).display()),
            None => println!("export DECANT_PLAINTEXT=true"),
        }
        progress(format_args!(
            "up. In a root shell with those variables, try `{} vm list`.\n\
             The daemons log to {}. Ctrl-C ends it all.",
            testbed.options.decant.display(),
            path_from_outside(&testbed.options.logs).display(),
        ));
        let watched = testbed.clone();
        thread::spawn(move || tell_of_trouble(&watched));
        self.0.set_nonblocking(true)?;
        testbed.runtime.block_on(forward(self.0))
    }
}

async fn forward(door: TcpListener) -> Result<Infallible> {
    let door = tokio::net::TcpListener::from_std(door)?;
    loop {
        let (mut outside, _) = door.accept().await?;
        tokio::spawn(async move {
            let mut inside = TcpStream::connect(Testbed::CONTROLLER).await?;
            outside.set_nodelay(true).and(inside.set_nodelay(true))?;
            tokio::io::copy_bidirectional(&mut outside, &mut inside).await
        });
    }
}

fn tell_of_trouble(testbed: &Testbed) {
    let mut told = Vec::new();
    while let Some(news) = testbed.log.wait_for(f64::INFINITY, |history| {
        let copies = history.vms.values().flat_map(|vm| &vm.copies);
        let wrong_pages = copies.flat_map(|copy| {
            copy.events.iter().filter_map(|(_, event)| match event {
                Event::SawWrongPage(flaw) => Some(format!("{}: {flaw}", copy.hello.vm)),
                _ => None,
            })
        });
        history.mishaps.iter().cloned().chain(wrong_pages).find(|news| !told.contains(news))
    }) {
        progress(&news);
        told.push(news);
    }
}
