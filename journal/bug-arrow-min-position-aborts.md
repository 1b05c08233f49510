# An Arrow replay with `min_position` and no realm was aborted instead of refused

An independent model tester saw it. The check before the response cleared `min_position` so as not to block, and so missed that it needs a realm.
It now clears it only with a realm. A case in `TestPagesAndArrowStreamsAreTheSameInEveryContentEncoding` failed before. No cost.
