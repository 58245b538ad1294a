# A new mount went unseen on some systems

**Found by** an audit of what the documents admitted.

**How it showed.** By reading. Without `/sys`, on macOS, or on a file system other than ext4, XFS and F2FS, one snapshot that was restored without a reboot passed for a restart, and could give old text.

**Cause.** `MountIdentity` wrote "mount unknown", which equals the next start's "mount unknown".

**Fix.** What cannot be seen is never taken to be the same. Such a folder has the kernel's unique id of its mount, and without one every start waits, as under `live`. Only `tmpfs` is exempt, since it has no snapshots.

The audit proposed `live` for all these systems. With the unique id, a restart inside one container or on FUSE still waits for nothing.

**Cost.** On macOS, on Linux before 6.8 with such a file system, and for each new container or systemd start there, a restart counts as a reboot. Without witnesses it then waits while another home is down. `restoresSnapshots: "never"` avoids that. Nothing changes for ext4, XFS or F2FS with `/sys`.

**Test.** `MountIdentityTest`.
