"""Usage: attribute.py TRACE... Divides the duration of the slowest appends, from simultaneous execution traces of three nodes."""

import bisect
import collections
import re
import subprocess
import sys


def read_trace(path):
    """Returns the first time of each message by category and Raft index, and the appends, in ms."""
    messages, appends = collections.defaultdict(dict), []
    output = subprocess.run(["go", "tool", "trace", "-d=parsed", path], capture_output=True, text=True, check=True).stdout
    for time, category, value in re.findall(r' Log Time=(\d+) .*Category="(\w+)" Message="(\d+)"', output):
        if category == "append":
            appends.append((int(value) / 1e6, int(time) / 1e6))
        else:
            messages[category].setdefault(int(value), int(time) / 1e6)
    return {category: sorted(times.items()) for category, times in messages.items()}, appends


def find_time(times, index):
    return times[bisect.bisect_left(times, (index, 0))][1]


*followers, (leader, appends) = sorted(map(read_trace, sys.argv[1:]), key=lambda trace: len(trace[1]))
first = max(messages["receiveMsgApp"][0][0] for messages, _ in followers) + 5
last = min([messages["sendMsgAppResp"][-1][0] for messages, _ in followers] + [leader["receiveMsgAppResp"][-1][0]]) - 5
sends = [(time, index) for index, time in leader["sendMsgApp"] if first <= index <= last]
# The fastest message defines the offset of a follower's clock, so "to follower" is the excess over it.
offsets = [min(find_time(messages["receiveMsgApp"], index) - time for time, index in sends) for messages, _ in followers]
rows = []
for duration, end in appends:
    if sends[0][0] < end - duration < sends[-1][0]:
        sent, index = sends[bisect.bisect_left(sends, (end - duration, 0))]
        answered, received = min(
            (find_time(messages["sendMsgAppResp"], index) - offset, find_time(messages["receiveMsgApp"], index) - offset)
            for (messages, _), offset in zip(followers, offsets)
        )
        acknowledged = find_time(leader["receiveMsgAppResp"], index)
        rows.append((duration, sent - end + duration, received - sent, answered - received, acknowledged - answered, end - acknowledged))
rows.sort()
print(f"{len(rows)} appends, p99 {rows[len(rows) * 99 // 100][0]:.1f}; mean ms: total, leader, to follower, follower, to leader, leader")
for name, selected in ("all", rows), ("slowest 2%", rows[len(rows) * 98 // 100 :]):
    print(name, *(f"{sum(column) / len(selected):.2f}" for column in zip(*selected)))
