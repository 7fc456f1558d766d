# R7-TL6. The proxy fails a copy into a pool's volume that libvirt would make

**Showed.** `virsh migrate --copy-storage-all` of a disk with `type='volume'` failed with "its XML has no qcow2 disk at" that path. libvirtd itself, QEMU's stream and a controller's move all carry it.

**Found by** an outside test of clients and storage.

**Cause,** as read. A caller's missing target is `Place::Given`, so no file is made. `ArrivingDisks::exports` then asks libvirt for the path of a volume that does not exist yet.

**Open.** No fix has been tried yet.

**Test.** `storage/pool-by-proxy.py` is expected to fail.
