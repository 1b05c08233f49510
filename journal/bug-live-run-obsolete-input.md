# A run of a replaced definition added an input to the new one

Found by an independent model tester. A job was replaced during a run, which then reported a missing input. The want failed on that input, and the new definition never ran.

**Cause.** `job apply` dropped the discovered inputs, but the end of the run added its own without comparing definitions.

**Fix.** A run's missing inputs count only if its definition is the current one.

**Test.** `TestInputReportedByARunOfAnEarlierDefinitionIsIgnored`. **Cost.** One more run when the new definition needs the input too.
