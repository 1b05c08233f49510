# A token of an unknown history skipped the events of a site's new one

**Found by** an independent model tester, on real processes.

**Symptom.** Headquarters was restored without a site's mirror, and the site got another `init`. A replay with an earlier token returned none of the site's new events, and `end: true`, until the new log passed the token's position.

**Cause.** A position beyond the mirror in an unknown history was accepted provisionally, because the mirror might yet receive that history.

**Fix.** It cannot, if a verified link reaches the origin's majority and the mirror already has the origin's latest history. A position or version is then refused as lost; a stale read gets `unavailable`, as for other unknown histories.
The replicated `SourceHistory` was rejected as evidence. It outlasts a cut, during which the site may be restored and hand out valid tokens of a later history.

**Test.** `TestTokenOfAHistoryThatTheLinkedOriginLacksIsRefused` fails without the fix.

**Regression.** A tester stopped a site without closing its link, and restored it at once. For 5 s, headquarters called the valid versions of the new history lost.
A node now answers `unavailable` for 9 s after it first sees the history, by which time a silent link has closed. `TestHistoryThatASilentLinkLacksIsNotCalledLost` fails without that.

**Limit.** Without a direct link, as during a cut or for a relayed mirror, the acceptance is still provisional. The token does not move meanwhile, so the refusal comes later.
`TestKnownIssueTokenOfAnUnknownHistoryIsRefusedWithoutALink` shows that. A refusal would also hit the valid tokens of a site that was restored during the cut.

Answering `unavailable` without a link was considered again and not built. One such point would stop a whole merged replay for as long as that site is cut off,
also for a valid token, whose right answer is the empty page. The two requests are equal.
