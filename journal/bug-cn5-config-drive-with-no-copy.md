# CN5. A server that boots from a volume could not move with its config drive

**Found by** the tester of [NV3](bug-nv3-config-drive-never-moves.md)'s fix.

**Showed.** Each call was refused with "has other contents". With two drives of 1 MiB it was "length limit exceeded".

**Cause.** The drive's contents were sent only in a call that copies disks, and Nova copies none for such a server. All drives went in one request.

**Fix.** Any call whose disks the destination examines sends them, one drive in each request.

**Test.** `proxy/config-drive.py volume`, which failed before. It has not run under a real Nova.
