# `group reset --to saved` was refused for good after a restore of a site

- **Found by** an independent model tester, first in a random test of restores.
- **Symptom.** A group by origin had received no event of the site's filtered copy. After a restore, its documented reset failed with a loss from position 1.
- **Cause.** The token's point at position 0 had the page's holder. A point of an earlier holder is accepted only if its event is in the kept part, and position 0 has no event.
- **Fix.** Position 0 is kept by every history. The check is in the node, not where the holder is copied, so that it covers every source of such a token.
- **Test.** `TestGroupThatHasNoEventOfAFilteredCopyIsResetToItsSavesAfterARestore`, which fails without the fix.
- **Cost.** None.
