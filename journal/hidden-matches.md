# Where does a replay apply a user's grants?

**Problem.** The store searched with the user's filter, and the access layer removed the unreadable events from the page. The token, the cursor and the
end of a wait had already been computed from them. With `stream_prefix=site-*/secret/al`, the token had a point if and only if such a stream existed,
so a user could list hidden stream names one character at a time. The refusal of a strict replay showed the same.

**Invariant.** The search of a replay that omits events runs only over granted streams.

| Option | Result |
| --- | --- |
| Refuse a filter without a readable part | Misses `*/secret/` if that name is granted in one realm, and every type |
| Remove the events in the scan, before the token | The cursor still stops at a hidden match |
| Search each granted prefix, and merge the positions | Chosen. One index search per granted prefix of a realm; events are loaded once |

A strict replay must find hidden events. It is refused without a search if its prefix has a name and no stream with it is granted in a selected realm.
Every name that it can still test is the start of one of the user's own grants.

**Remaining.** A strict refusal shows that a hidden event has a type or time. The work bounds of a search count candidates, which can be hidden events of the type.

**Test.** `TestReplayDoesNotShowWhetherItsFilterMatchesAHiddenEvent` compares all pages of filters that differ only in hidden matches.
