# Pages of the merged order took a node beyond its memory

**Found by** an independent model tester (limits).

**Symptom.** With 200 origins that had events of 900 kB, 100 readers took a node with 2 GiB past 2.5 GiB before it returned a page.

**Cause.** A page fetched and kept a first chunk of every remote origin, of at least 256 KiB and one event. A filtered page did the same with local origins.

**Fix.** A page counts the bytes that it has read ahead. The first chunks are fetched in the order of their cursors, up to one and a half pages: a batch tells each holder its share,
and other reads run eight at a time. Beyond two pages, a chunk that is not needed next is discarded, and its origin keeps its cursor.
Smaller chunks alone do not help, because a chunk has at least one event.

**Test.** `TestMergedPageFetchesAFewPagesWhateverTheCountOfOrigins`, `TestMergedPagesOmitNoEventOfADiscardedChunk`.

**Cost.** The limit of a batch needs format version 4; before it, each holder can send 8 MiB once. A page whose origins have more than that budget reads some of them singly, or twice.
