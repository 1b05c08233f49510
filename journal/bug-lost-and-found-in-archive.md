# `lost+found` in a directory archive ended its listing

An independent model tester suspected it from the code. If the archive is the root of an ext4 filesystem, it has a `lost+found` that only root can read.
`verify --archive` and `restore --from-archive` list all realms, so they entered it and failed for any other user.

**Fix.** A listing skips that directory. No realm can have its name.

**Test.** `TestDirectoryListingSkipsLostAndFound` failed before. **Cost.** None.
