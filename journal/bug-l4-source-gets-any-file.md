# L4. A source got any file of its destination, and any domain's definition

**Showed.** `hostile-source.sh`: a link or a qcow2 data file gave QEMU the destination's `/etc/shadow`; `<x:name>` replaced another domain's definition; an `<interface>` with no type got user networking.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** Vetting compared the text of paths, read no header, ignored namespaces, and passed an attribute that was absent.

**Fix.** Vetting lists each element's attributes, refuses foreign namespaces outside `<metadata>`, requires each attribute that picks a kind, and goes down backing chains. It also refuses a `/` in a name:
libvirt makes a channel's socket of one, and removes what is there. `vmm/src/libvirt/resolved.rs` follows each link and header, for the definition too, and on the source, so that a dry run tells.

Between the check and libvirt's open:
- A header has no say, since the running XML gets the whole chain with its closing `<backingStore/>`. The definition does not: a chain that is written there goes stale at the next `qemu-img rebase`, and the guest would read wrong data.
- After Prepare the paths are checked again, and QEMU must hold the very images that were checked. If not it is ended, before it has had any state.
- On storage that is mounted `nosymfollow`, the kernel follows no link. The doctor asks for that.

**Cost.** A domain whose link leads out of `directories`, or whose qcow2 image has a data file or does not name its backing file's format, goes by libvirt. Prepare reads each image's header twice.
A caller of the proxy that makes the next definition from the running XML, as Nova does, copies the chain into it.

**Test.** `l4_what_libvirt_would_read_otherwise_is_refused` in `crates/libvirt/tests/xml.rs`, the tests in `resolved.rs`, `hostile-source.sh` and `swapped-link.sh`.

**That left two ways.** On storage that follows links, one that is swapped in after the check makes libvirt change the owner of any file, or write a log to it (`swapped-link.sh link`).
Descriptors and `relabel='no'` cover only disks, and not the kernel, NVRAM or logs, which libvirt opens by name. A `nosymfollow` mount for the time of Prepare would not do either: libvirt opens a log again when it rotates it, and changes owners at every start and stop of any domain. Only a lasting mount closes it, and that is the operator's: one that the agent made would break every domain that uses a link.
Nor is a definition's chain pinned, so a header that is changed later is followed at the domain's next start, on any mount (`header-at-next-start.sh`).

Tried on libvirt with no agent running, where a swapped link and a changed header each gave a guest `/etc/shadow`:
- With the chain pinned in the definition, the header had no say. But after an honest offline snapshot, with a new overlay under the disk's name, the guest silently read its base image's old data. That is worse.
- A disk that was passed by `virDomainFDAssociate` started once. The association ends with its connection, and the next start failed.
- Refusing moves to such a mount would close nothing, since any start of any domain there does the same.

**Second reader.** Tried both ways out. With `nosymfollow` only during the move, a link that was swapped in afterwards had libvirt change the owner of `/etc/shadow` when the domain stopped. `relabel='no'` kept that from a disk, but libvirt still wrote the guest's console into `/etc/shadow` through a swapped log. A domain that never moved does the same harm, so no check of decant's can close this.
q35 and i440FX domains in the manner of `virt-install`, with relative backing files, a live snapshot and shared CDs, pass vetting and move to and fro. The tests in `resolved.rs` fail when it is broken on purpose.

**Second reader, of mounts that decant could make.** Three were tried on libvirt with no agent, and each still let a swapped link reach `/etc/shadow`:
- *`nosymfollow` in the domain's mount namespace.* QEMU could follow no link, but libvirt changed the file's owner when the domain stopped. Nor does that namespace exist before the domain starts.
- *`nosymfollow` in libvirtd's alone.* Disks were safe, but virtlogd wrote the guest's console into the file. An honest domain whose disk was a link no longer started.
- *The checked file, mounted on its own name.* The kernel dropped that mount as soon as the name was replaced from another namespace.

So only a lasting mount for the whole host closes it, as the doctor asks.

## Closing both

A warning from the doctor protected nobody by default. A destination that does not trust its source now refuses a domain, in a dry run too, unless (`disks/peer_writes.rs`):

- every shared directory on the way to its files is mounted `nosymfollow,nodev`. The agent could set those flags itself, but would break any other user of links on that storage, unasked, and they would not outlast a reboot.
- libvirt has the hook `decant-chains`, if the domain has a shared qcow2 image. libvirt calls it at `start` with the chains that it has just read, before it labels or opens a file, and tells QEMU those chains. So nothing races with the hook.
  Below a shared image it allows only the shared storage, the images that were vetted at the arrival, and those that the definition lists. An honest overlay is still followed, which a pinned chain would not do.

The hook judges only domains that decant has brought. A rule for the whole host would keep domains from starting after an upgrade, such as one with a shared overlay on a base in `/opt`.

**Cost.** A fleet without `fallback_uri` must remount its storage before its next move, and a domain whose path there is a link must name the file. Each start of such a domain runs `decant` once.

**Test.** `swapped-link.sh link` and `header-at-next-start.sh`, which both failed before, and `a_shared_header_names_nothing_…`.
