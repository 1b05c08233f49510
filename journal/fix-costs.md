# What the fixes on the append and shipping paths cost together

4e80d14 against 9787c2d, which adds the checksums of messages and entries, the keyed ID hash and the health of a link's node.
Three alternating runs each on an otherwise idle virtual machine with 32 cores.

| Command | Before | After |
| --- | --- | --- |
| `bench append --duration 10s`, appends/s | 181,163, 174,690, 179,756 | 171,858, 190,356, 172,184 |
| The same, p99 in ms | 11.9, 12.4, 11.6 | 12.4, 10.8, 12.6 |
| `bench catchup --sites 4 --events 1000000`, seconds | 5.4, 5.7, 6.1 | 5.7, 13.2, 7.4 |

The median of appends is 4% lower, and the ranges overlap. In the run of 13.2 s, the machine's cores waited 14 s for its host, against 1 to 6 s in the others.

That run suggested a new timeout of 5 s in the copying of mirrors. Six further alternating runs of the catch-up, against 0bf89b4, did not confirm it:
5.3, 4.3, 3.3, 6.6, 3.7 and 3.3 s before, and 2.9, 3.1, 5.2, 5.3, 2.4 and 7.5 s after. The medians are 4.0 and 4.2 s.

## Padded reports, timed mirror writes and the archived prefix of a link

8bd1efe against 903cd88, three alternating runs of the same catch-up: 5.2, 6.2 and 6.1 s before, and 6.1, 5.1 and 2.8 s after.
Live events took 60 to 63 bytes on the uplink before, and 71 after. I suspected the keepalives that acknowledge data behind an unanswered ping, and was wrong:
without them, three runs took 61.9, 57.4 and 71.3 bytes, and with them (1387679) 71.4, 62.1 and 57.5. The figure varies that much between runs.

Appends, 8bd1efe against 1387679: 138,655, 160,349 and 150,919 per second before, and 135,106, 167,451 and 133,349 after. The median is 10% lower, and the ranges overlap.
In the two slow runs after, the machine's cores waited 15 and 18 s for its host, against 3 to 11 s in the others.

## The credit window, fallback links and repeated WAL states

1387679 against 9a5e681, three alternating runs each.

| Command | Before | After |
| --- | --- | --- |
| `bench append --duration 10s`, appends/s | 172,193, 187,913, 196,565 | 196,822, 195,270, 196,360 |
| The same, p99 in ms | 12.1, 10.3, 10.0 | 9.7, 9.7, 9.7 |
| `bench catchup --sites 4 --events 1000000`, seconds | 3.6, 3.8, 7.0 | 6.7, 6.5, 4.8 |

The catch-up's median is 2.7 s higher, within the earlier range. Earlier runs of one commit have ranged from 2.4 to 7.5 s, so three runs cannot exclude a cost.

## The timer of forwarded appends, and the checks of the archive

2644ca7 against e1bc7b8, three alternating runs of the same catch-up: 5.0, 5.8 and 2.7 s before, and 7.0, 2.7 and 3.0 s after. In the run of 7.0 s, the cores waited 16 s for the host.
The p99 of forwarded appends was 8.8, 8.0 and 12.2 ms before; after, it was 8.1 ms in the only run whose output kept that figure. The figures of `bench append` were cut off too.
