# A salvage omitted own events that a restore had brought back

**Found by** an independent model tester, on real processes.

**Symptom.** Headquarters had deleted events, lost its archive, and was restored from a full backup. A later salvage started at the old floor, although the disk had the only copy of the earlier events.

**Cause.** A backup of one log takes its floor from the last checkpoint in that log. It kept a local prefix only for a mirror.

**Fix.** It also keeps a local prefix of the own log, unless the node's state has that floor.

**Test.** `TestSalvageHasAnOwnPrefixThatARestoreHasBroughtBack` fails without the fix.

**Cost.** Such a file is larger.
