# Intermittent failures in the tests of the log and the store

## A test in virtual time depended on the order of goroutines

`TestFetchFollowsThePlanner` failed in CI, and then in 7 of 12 runs with `-race` on a loaded host. It runs under `synctest`, which orders only
what happens at different virtual times. Packing took none, so the first write of the slow link had as many blocks as the host had packed by then.
The link delivered a write at once. So the planner learned of that link after 1 s or after 3.5 s, and the fast link packed until then.
At 500 bytes/s, some intervals also had no whole block, and the planner ignores such a backlog.

| Change to the test | Distinct results of bytes and critical steps |
| --- | --- |
| None | 5 in 12 runs |
| Packets of 100 bytes, 1,000 bytes/s, 1 ms for packing | 4 in 64 runs, which all passed |
| Also a delay for the receiver's messages (chosen) | 1 in 66 runs |

Not changed: a real link that needs over 500 ms for a block is ignored in some intervals too. The other links then pack more than they need to, which costs only CPU time.

## Single calls in the store's tests

Stops of the process with `SIGSTOP` for up to 6 s failed no test. With stops of up to 11 s, a probe of a member exceeded its 10 s in `restore`
or `verify`, in 3 of 7 runs. The tests now repeat those calls. They also repeat the appends, commits and reads that an election can refuse, which reading found.

| Option | Result |
| --- | --- |
| Repeat a restore after every transient error | Failed: some tests expect a refusal with the code `unavailable`. |
| Repeat it only if a member has not answered | Chosen. |
| A longer `BootstrapTimeout` | Not kept: the request itself ends after 10 s. |
| Five nodes in virtual time | Not built: a goroutine that waits for a mutex stops virtual time, which risks hangs. |

One test needs only a stop of 1 s at the wrong time: the comparison with the leader at boot gives up after `comparisonTimeout`, and
`TestNodeThatDivergesFromTheMajorityStopsAndIsRebuilt` disables the periodic one. It failed once in that way; the cause is inferred from the code.
That step and each `verify` are now repeated, but only if the attempt took that long. On a fast host the first attempt still decides.
It then failed once more, in 64 runs with stops. The test had two further assumptions: that a checkpoint includes the altered event, and that another node leads.
It now waits for both, and passed 279 runs with stops. Which of them had failed is unknown.

A restore whose outcome is unknown after a stop of 10 s still fails its test, and so can a change of members in the tests of `consensus`.
