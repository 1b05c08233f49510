# `recover` trusted watermarks, and ignored the standby's mirrors

An independent model tester (promotion) found it. A survivor had a watermark without its events, so every merged read waited for a cut-off site. In a second case, only the linked standby had ten events of a lost site.

**Cause.** A recovery in place checked only the own log and the merge log, and skipped the linked mirrors.

**Fix.** It fills a mirror from the archive and the standby, and adds the standby's later events. If no survivor and no linked origin has the rest, it lowers the watermark and replaces the merged order.

**Tests.** `TestRecoveryLowersAWatermarkWhoseEventsNoSourceHas`, `TestRecoveryKeepsAWatermarkWhoseEventsAnotherSurvivorHas` and `TestRecoveryTakesTheEventsOfALostSiteFromTheStandby`.

**Cost.** A lowered watermark voids the merged cursors. A placed mirror is not lowered, and a standby's longer copy of one is a refusal.
