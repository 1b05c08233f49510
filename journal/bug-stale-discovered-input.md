# An input of an earlier job definition failed a rebuild

Found by an independent model tester. A report had discovered an input whose job was later deleted. After the report's job was replaced by one without it, its rebuild still failed on that input.

**Cause.** Rebuilds inherited discovered inputs, and nothing ever removed one.

**Fix.** They are dropped when the definition changes, before or after the taint. An inherited one that fails is omitted from the first run.

**Test.** `TestRebuildDropsADiscoveredInputThatItsJobNoLongerNeeds`. **Cost.** One more run when the job does need such an input.
