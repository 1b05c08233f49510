# Tokens, status, metrics and the console with 3,000 sites

## Tokens

A full token has a point for each origin: 47 to 48 kB with 3,000 origins and small positions, which no proxy accepts in a URL. Every page decoded, checked and encoded it.

No short token can be exact after every restore. If a restore loses the end of the merged order, the only record of what a reader has received is its 3,000 positions.

| Option | Size | Verdict |
| --- | --- | --- |
| Cursor and history, which existed | Constant | It repeats events while a reader's points are ahead of a new merged order |
| Differences from the last restore point | About 12 bits per origin (estimate) | Still 6 kB, and it needs that point to survive |
| The node stores each reader's points | Constant | A read would write, and the restore loses those records too |
| **The cursor, and only the points that are ahead of it** | 23 bytes | Exact while its cursor is valid, and otherwise refused |

The last is the compact token. HTTP changes to it beyond 256 origins, so no smaller fleet sees a difference, and a client can ask for the full one at any page.
The Go client keeps the stronger promise: a node sends it compact tokens, and it adds each page's events to its own full token. If a node refuses
a compact token, the call ends and the client asks with the full one, so the lost range is exact too.

A point leaves the token only once it is verified. My first design dropped every point at or below the cursor, but the check of a point is provisional
on a node that cannot read its event yet, and dropping it there would hide a loss.

`machinetest.Reader` has three more kinds of reader for the model test and the simulation of restores and forks: compact, alternating, and expanding.
`BenchmarkMergedPageOf3000Origins` has the cost of a page.

## Status and health

A site with five nodes adds about 2 kB to the status. Workers, consumers, groups and the scheduler read all of it for one or two fields, and every
node of headquarters fetched every site's health report from its peers every 2 s, as JSON.

- `StatusRequest` selects realms by page or pattern, and their health. The default stays whole, because the release documents it.
- A node numbers the reports that it has received, and a peer asks for those after its last revision.
- Beyond 256 other realms only the leader exports their metrics. That is 90,000 series instead of 1.35 million on 15 nodes (calculated).
- The console shows 100 realms per page, the worst first, and keeps a history only of those and of the totals. It still fetches the summary of every realm.
