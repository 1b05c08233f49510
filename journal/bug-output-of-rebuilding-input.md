# A site that was granted an input during its rebuild lacked the output

**Found by** an independent model tester (builds).

**Symptom.** Every run failed with `permission_denied` until the new instance arrived, so for a whole cut.

**Cause.** A grant selects the output of the run in the partition's last record. During a rebuild that is not the instance in use.

**Fix.** The planner grants that output as a stream of its own. Changing what a grant selects was rejected: copies of earlier grants would have differed between senders.

**Test.** `TestGrantDuringARebuildIncludesTheOutputInUse`, and one for the format gate.

**Cost.** It needs format version 4. A relay of version 3 refuses such a selection until it is upgraded.
