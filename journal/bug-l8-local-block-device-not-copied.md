# L8. A block device in `local_directories` was not copied

**Showed.** The drain completed, and the guest ran on the destination's empty volume.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** Only `<source file>` was listed for copying, and libvirt takes any block device for shared.

**Fix.** One plan covers files, devices and pools' volumes, by the path as it is written. Each image is copied, or is proven to be shared (L6), or bars the move.

**Cost.** None beyond L6's and L7's.

**Test.** `libvirt/fallback-block-device.sh` in `checks/findings`, and `a_local_disk_is_copied_whatever_kind_it_is`. The lab's libvirt has no storage driver, so the three calls that find a volume's path have not been run.

**Second reader.** The plan was read and the reproduction rerun, and nothing was found.
