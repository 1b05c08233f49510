# A revocation missed a certificate after a restore of the CA

**Found by.** An independent model tester.

**Symptom.** A user's certificate was renewed after the backup of the CA's directory. After the restore, `cert revoke` succeeded, and that
certificate stayed valid.

**Cause.** The command listed only the serial numbers of which the directory had a record.

**Tried.** Rejected by reading: an extension of the entry, which the earlier release drops when it rewrites the list.

**Fix.** It also adds an entry whose serial number encodes a hash of the name and the time. Nodes and commands refuse certificates of that
name that were issued up to then.

**Test.** `TestRevocationCoversACertificateThatTheRestoredCALacks`.

**Cost.** The earlier release and curl ignore that entry. It misses an unrecorded certificate that was issued with a clock ahead of the
revoking one.
