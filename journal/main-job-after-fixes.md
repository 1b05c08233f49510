# Did the bug fixes slow the main job?

The fixes since the release 1fa8921 touch placement, export scans, segment sizes and the merged order. So both versions ran the brief's backlog alternately, on one idle machine of 32 cores:

```sh
realmlog bench catchup --sites 40 --events 5000000 --nodes 1 --rate 100 --hq-rate 100 --payload uniform
```

| Three runs each | Release | Commit 4872e478 |
| --- | --- | --- |
| Slowest site replayable, s | 64.4, 51.6, 57.0 | 47.1, 45.6, 38.0 |
| All backlogs indexed, s | 64.7, 52.0, 57.6 | 47.7, 46.0, 38.0 |
| CPU time of the whole run, s | 3,732, 3,103, 3,087 | 3,009, 3,046, 2,834 |
| The latency gate held | 0 of 3 | 1 of 3 |

Every run verified all of its 200 million events, and none had an election. The host withheld 144 s of CPU time from the first run of the release, and at most 21 s from the others.
The catch-up is no slower. Why it is faster was not examined. Sites and headquarters shared the cores, so these runs say little about the gate, and nothing about 3,000 sites.
