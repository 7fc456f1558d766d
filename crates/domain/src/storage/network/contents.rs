//! Gets to an image on the network without a guest's QEMU.

use std::io;

use decant_api::disks::{Location, Login, Server};
use serde_json::json;

use super::servers::default_port;
use crate::Libvirt;
use crate::storage::images::qemu_img::{Medium, SECRET};

impl Libvirt {
    /// How `qemu-img` gets to an image.
    pub(super) fn medium(&self, location: &Location, login: &Login) -> io::Result<Medium> {
        let Location { protocol, name, servers } = location;
        let first = servers.first().ok_or_else(|| io::Error::other("it has no server"))?;
        let port = |it: &Server| it.port.or(default_port(location)).unwrap_or(0).to_string();
        let host = |it: &Server| it.host.trim_matches(['[', ']']).to_owned();
        let mut node = match (protocol.as_str(), first.is_path()) {
            ("nbd", true) => {
                json!({ "export": name, "server": { "type": "unix", "path": first.host } })
            }
            ("nbd", false) => {
                let server = json!({ "type": "inet", "host": host(first), "port": port(first) });
                json!({ "export": name, "server": server })
            }
            ("iscsi", _) => {
                let (target, lun) = name.split_once('/').unwrap_or((name, "0"));
                let portal = match host(first) {
                    host if host.contains(':') => format!("[{host}]:{}", port(first)),
                    host => format!("{host}:{}", port(first)),
                };
                json!({ "transport": "tcp", "portal": portal, "target": target, "lun": lun })
            }
            ("rbd", is_configured) => {
                let (pool, image) = name.rsplit_once('/').unwrap_or(("rbd", name));
                let (pool, namespace) = pool.split_once('/').unwrap_or((pool, ""));
                let mut node = json!({ "pool": pool, "namespace": namespace, "image": image });
                let monitors =
                    servers.iter().map(|it| json!({ "host": host(it), "port": port(it) }));
                match is_configured {
                    true => node["conf"] = first.host.clone().into(),
                    false => node["server"] = monitors.collect(),
                }
                node
            }
            _ => return Err(io::ErrorKind::Unsupported.into()),
        };
        let value = |it| self.connect()?.secret_value(it, protocol);
        let secret = login.secret.as_deref().map(value).transpose().map_err(io::Error::other)?;
        let secret_option = if protocol == "rbd" { "key-secret" } else { "password-secret" };
        for (option, value) in [
            ("driver", Some(protocol.as_str())),
            ("user", login.user.as_deref()),
            ("initiator-name", login.initiator.as_deref()),
            (secret_option, secret.as_ref().map(|_| SECRET)),
        ] {
            if let Some(value) = value {
                node[option] = value.into();
            }
        }
        Ok(Medium::on_network(node, secret))
    }
}
