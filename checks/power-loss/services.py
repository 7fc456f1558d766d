"""The machines that run no domain: a controller with its member of etcd, and the storage server."""

import os
from pathlib import Path

from fleet import CONTROLLER_PORT, DISK_SIZE, NBD_PORT, Fleet, Record, run


def controller(fleet: Fleet, address: str, disk: Path, record: Record) -> None:
    record.add("controller", address=address)
    members = ",".join(f"{it}=http://{it}:2380" for it in fleet.controllers)
    etcd = ["--name", address, "--data-dir", disk / "etcd", "--initial-cluster", members, "--pre-vote"]
    etcd += ["--listen-peer-urls", "http://0.0.0.0:2380", "--initial-advertise-peer-urls", f"http://{address}:2380"]
    etcd += ["--listen-client-urls", "http://0.0.0.0:2379", "--advertise-client-urls", f"http://{address}:2379"]
    record.spawn("etcd", fleet.kit / "etcd", *etcd)
    run("cp", "-r", fleet.kit / "certs/controller", disk)
    endpoints = [f"http://{it}:2379" for it in fleet.controllers]
    config = disk / "controller.toml"
    config.write_text(f"listen = '0.0.0.0:{CONTROLLER_PORT}'\ncerts = '{disk}/controller'\n[etcd]\nendpoints = {endpoints}\n")
    record.spawn("controller", fleet.kit / "decant", "controller", "--config", config, "--hook-dir", disk / "hooks")
    os.wait()
    record.add("died", what="etcd or the controller")


def storage(fleet: Fleet, disk: Path, record: Record) -> None:
    options = ["--nbd-server", f"addr.type=inet,addr.host=0.0.0.0,addr.port={NBD_PORT},max-connections=0"]
    for name in fleet.domains:
        run("truncate", "--size", DISK_SIZE, disk / name)
        options += ["--blockdev", f"file,node-name={name},filename={disk / name}", "--export", f"nbd,id={name},node-name={name},writable=on"]
    overlay = f'mount -t overlay debian -o lowerdir={fleet.kit}/debian/usr:/usr /usr && exec "$@"'
    record.spawn("storage", "unshare", "--mount", "sh", "-c", overlay, "sh", "qemu-storage-daemon", *options).wait()
    record.add("died", what="the storage server")
