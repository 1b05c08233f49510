# Stalled backups used unbounded memory

A review of the memory budget found it. Each backup holds a chunk until its client has read it, and no class of the budget counted that.

A node now sends at most 64 backups at once, which allows one for each mirror, and refuses more with `overloaded`.
Charging the chunks to the class `replay` was rejected, because a backup over a slow link would be evicted whenever replays fill that class.
Charging them to `call` would let stalled backups refuse appends.

`TestStalledBackupsUseBoundedMemory` in `test/e2e` fails without the limit.
