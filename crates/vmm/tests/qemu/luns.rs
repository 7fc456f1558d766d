//! The proof of a block device, with two real `tgt` servers and the kernel's own iSCSI.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use decant_api::disks::Expected;
use decant_vmm::disks::thin_volume::ThinVolume;
use decant_vmm::disks::{Marks, verify};
use decant_vmm::storage::Storage;

/// `sda` is the first server's disk, and `sdb` the second's. `sdc` is the first's, by another session.
const LOG_IN: &str = "
    ip link set lo up
    for n in 1 2; do
        ip address add 10.9.0.$n dev lo
        truncate -s 16M /dev/shm/$n
        tgtd -C $n --iscsi portal=10.9.0.$n:3260
        target=\"tgtadm -C $n --lld iscsi --tid 1\"
        until $target -o new -m target -T iqn.2027-01.test:web; do sleep 0.2; done
        $target -o new -m logicalunit --lun 1 -b /dev/shm/$n
        $target -o bind -m target -I ALL
    done
    for disk in 1:sda 2:sdb 1:sdc; do
        host=${disk#*:}
        iscsistart -i iqn.2027-01.test:$host -P iface.iscsi_ifacename=$host \
            -t iqn.2027-01.test:web -g 1 -a 10.9.0.${disk%:*}
        until [ -b /dev/${disk#*:} ]; do sleep 0.2; done
    done";

fn run(script: &str) {
    let layers = "lowerdir=/var/cache/decant-lab/trixie+storage/usr:/usr";
    let script =
        format!("exec >/dev/shm/log 2>&1; mount -t overlay debian -o {layers} /usr\n{script}");
    let mut shell = Command::new("timeout");
    shell.args(["150", "unshare", "--mount", "sh", "-ec", &script]).stdin(Stdio::null());
    assert!(shell.status().unwrap().success(), "{}", fs::read_to_string("/dev/shm/log").unwrap());
}

fn mark(path: &str) -> Expected {
    let _open = File::open(path).unwrap();
    Marks::new(std::process::id().cast_signed()).unwrap().add(path.as_ref()).unwrap()
}

fn prove(path: &str, expected: &Expected) -> Result<(), String> {
    verify(&Storage::spawn().unwrap(), path.as_ref(), expected, &[]).map(drop)
}

/// As a host that has that disk would see a logical volume on its multipath device.
fn volume_on(disk: &str) -> &'static str {
    run(&format!(
        "for map in volume paths; do ! dmsetup info $map || dmsetup --noudevsync --retry remove $map; done
         create() {{ dmsetup --noudevsync create $1 --uuid $2 --table \"$3\"; }}
         create paths mpath-1 '0 32768 multipath 0 0 1 1 round-robin 0 1 1 {disk} 1'
         create volume LVM-1 '0 16384 linear /dev/dm-0 2048'"
    ));
    "/dev/dm-1"
}

#[test]
fn two_targets_disks_of_one_name_are_told_apart_on_debians_kernel() {
    decant_nested::test("", || {
        let modules = ["crc32c_generic", "iscsi_tcp", "sd_mod", "dm_multipath", "dm_round_robin"];
        assert!(Command::new("modprobe").arg("-a").args(modules).status().unwrap().success());
        run(LOG_IN);
        let names =
            ["sda", "sdb"].map(|it| fs::read(format!("/sys/block/{it}/device/wwid")).unwrap());
        assert_eq!(names[0], names[1]);

        let mut lun = mark("/dev/sda");
        assert_eq!(prove("/dev/sdc", &lun), Ok(()));
        assert!(prove("/dev/sdb", &lun).unwrap_err().contains("other disks can have that name"));
        // As from another host, which has that address too, and serves itself.
        let Expected::Device { peers, .. } = &mut lun else { panic!("{lun:?}") };
        peers[0].local_to.as_mut().unwrap().push('2');
        assert!(prove("/dev/sdc", &lun).unwrap_err().contains("each host's own"));

        let volume = mark(volume_on("/dev/sda"));
        assert_eq!(prove(volume_on("/dev/sdc"), &volume), Ok(()));
        let refusal = prove(volume_on("/dev/sdb"), &volume).unwrap_err();
        assert!(refusal.contains("other disks can have that name"), "{refusal}");
    });
}

#[test]
fn a_thin_volume_shows_what_its_pool_has_left_on_debians_kernel() {
    decant_nested::test("", || {
        let modules = ["crc32c_generic", "loop", "dm_thin_pool"];
        assert!(Command::new("modprobe").arg("-a").args(modules).status().unwrap().success());
        run("for n in 0 1; do truncate -s 16M /dev/shm/$n; losetup /dev/loop$n /dev/shm/$n; done
             create() { dmsetup --noudevsync create $1 --table \"$2\"; }
             create pool '0 32768 thin-pool /dev/loop0 /dev/loop1 128 0'
             dmsetup message pool 0 create_thin 0
             create volume '0 2097152 thin /dev/dm-0 0'
             dd if=/dev/zero of=/dev/dm-1 bs=1M count=3 conv=fsync");
        let [pool, volume, plain] =
            ["/dev/dm-0", "/dev/dm-1", "/dev/loop0"].map(|it| fs::metadata(it).unwrap().rdev());
        let expected = ThinVolume {
            mapped_bytes: 3 << 20,
            has_origin: false,
            chunk_bytes: 64 << 10,
            zeroes_chunks: true,
            pool,
            pool_bytes: 16 << 20,
            free_bytes: 13 << 20,
        };
        let found = [volume, pool, plain].map(|it| ThinVolume::of(it).unwrap());
        assert_eq!(found, [Some(expected), None, None]);
    });
}
