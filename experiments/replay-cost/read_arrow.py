"""Usage: read_arrow.py EVENT_COUNT THREAD_COUNT URL... Reads the merged order as Arrow; THREAD_COUNT 0 uses one request."""

import collections
import concurrent.futures
import sys
import time
import urllib.request

import pyarrow
import pyarrow.compute

RANGE_EVENTS = 250_000
HEADERS = {"Accept": "application/vnd.apache.arrow.stream", "Accept-Encoding": "zstd"}
event_count, thread_count, urls = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]


def open_range(after, limit):
    url = f"{urls[after // limit % len(urls)]}/v1/events?after={after}&limit={limit}"
    response = urllib.request.urlopen(urllib.request.Request(url, headers=HEADERS))
    return pyarrow.ipc.open_stream(pyarrow.CompressedInputStream(response, "zstd"))


def read_ranges():
    pending = collections.deque()
    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        for after in range(0, event_count, RANGE_EVENTS):
            pending.append(pool.submit(lambda start: list(open_range(start, RANGE_EVENTS)), after))
            if len(pending) > thread_count:
                yield from pending.popleft().result()
        while pending:
            yield from pending.popleft().result()


start_time, cursor = time.monotonic(), 0
for batch in read_ranges() if thread_count else open_range(0, event_count):
    steps = pyarrow.compute.pairwise_diff(batch["cursor"]).fill_null(1)
    assert batch["cursor"][0].as_py() == cursor + 1 and pyarrow.compute.all(pyarrow.compute.equal(steps, 1)).as_py()
    cursor += batch.num_rows
assert cursor == event_count
rate = cursor / (time.monotonic() - start_time) / 1e6
print(f"{thread_count} threads, {len(urls)} nodes: {rate:.2f} million/s, {time.process_time() / cursor * 1e9:.0f} ns")
