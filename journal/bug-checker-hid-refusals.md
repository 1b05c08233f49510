# The checker accepted refusals without a fault

A review of the first release found two gaps. Any request could get `unavailable`, `overloaded`, `owner_unreachable` or `disk_full` at any time.
And `prompt_refusal` examined no append in ten audit runs, because it skipped those near any fault in any realm.

**Fix.** A fault now records the realm, node or link that it affects. `refusal_cause` requires a fault during the call or in the 10 s before.
For a realm's own streams that must be a fault of its nodes, so a cut link excuses nothing there; `disk_full` needs a full disk.
`prompt_refusal` skips only the faults of the receiving node and of relays. One run of 100 s with the audit's classes and no direct links examined 42 appends.
A run with a direct link between the sites still examined none, because it always had a route. So a soak needs `-random-topology=false` for this check, and `-required-counts` to enforce it.

**Wrong guess.** I expected no refusal without an injected fault. With the race detector and a load average of 200 on 32 cores, four plans had some:
the first password checks took over 5 s, and a node lost its leader. The recorder now samples the host's runnable threads, and more of them than cores
counts as a fault. So on a busy host the check finds only false `disk_full` and local `owner_unreachable`, and the plan without faults runs alone.

**Limits.** `outcome_unknown` is no refusal and needs no cause. Histories whose faults are not recorded, such as those of `realmlog-check`, are not checked.

**Tests.** `TestRefusalNeedsAFaultThatCanCauseIt`, `TestLateRefusalIsSkippedOnlyNearAFaultThatCanDelayIt`, `TestNothingIsRefusedWithoutAFault`,
`TestAppendsAcrossASilentLinkAreRefusedPromptlyDuringOtherFaults`.
