# An unmounted archive of a systemd mount unit was accepted

**Found by** a review of the manual.

**Symptom.** A node that started while the filesystem was unmounted accepted the empty mount point, unless `/etc/fstab` or `archive.mount_point` named it.

**Cause.** Only `/etc/fstab` was read.

**Fix.** The mount units in `/etc/systemd/system` count too. Those of the distribution do not, because it ships disabled ones such as `tmp.mount`.

**Test.** The case `mount unit` of `TestDirectoryRefusesRequestsWhileItsFilesystemIsUnmounted` failed before.

**Cost.** An archive below an unused mount unit needs `archive.mount_point: /`.

**Limit.** A filesystem that only a script or an automounter's map mounts still needs the setting. Before the first upload, its empty mount point [equals a new archive](undecidable-restarts.md).
