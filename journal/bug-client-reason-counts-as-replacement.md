# A client's reason could change the meaning of its taint

Found by an independent model reviewer, by reading. A cascade learns only the reason of its cause, so one that started with "stale partitions" counted as a mere replacement in another realm.
The same held for the reasons of a lost output and of an early tick.

**Fix.** The owner quotes such a reason of a client in partition records and invalidations. A new field would not reach earlier releases or filtered sites.

**Test.** `TestReasonOfAClientIsQuotedIfItResemblesOneOfTheScheduler`.
