"""Usage: read_arrow.py EVENT_COUNT URL,... THREAD_COUNT:READER[:VARIANT]... READER is stream, buffer or plain; THREAD_COUNT 0 uses one request."""

import collections
import concurrent.futures
import sys
import time
import urllib.request

import pyarrow
import pyarrow.compute

RANGE_EVENTS = 100_000
event_count, urls = int(sys.argv[1]), sys.argv[2].split(",")


def open_range(after, limit):
    headers = {"Accept": "application/vnd.apache.arrow.stream", "Accept-Encoding": "identity" if reader == "plain" else "zstd"}
    url = f"{urls[after // limit % len(urls)]}/v1/events?after={after}&limit={limit}"
    body = urllib.request.urlopen(urllib.request.Request(url, headers=headers))
    if reader == "buffer":
        body = pyarrow.BufferReader(body.read())
    return pyarrow.ipc.open_stream(body if reader == "plain" else pyarrow.CompressedInputStream(body, "zstd"))


def read_ranges(thread_count):
    pending = collections.deque()
    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        for after in range(0, event_count, RANGE_EVENTS):
            pending.append(pool.submit(lambda start: list(open_range(start, RANGE_EVENTS)), after))
            if len(pending) > thread_count:
                yield from pending.popleft().result()
        while pending:
            yield from pending.popleft().result()


for design in sys.argv[3:]:
    threads, reader, variant = (design + ":").split(":")[:3]
    for url in urls:
        urllib.request.urlopen(urllib.request.Request(f"{url}/debug/variant?{variant.replace(',', '&')}", method="PUT"))
    start_time, start_cpu, cursor, one = time.monotonic(), time.process_time(), 0, pyarrow.scalar(1)
    for batch in read_ranges(int(threads)) if int(threads) else open_range(0, event_count):
        steps = pyarrow.compute.pairwise_diff(batch["cursor"]).fill_null(one)
        assert batch["cursor"][0].as_py() == cursor + 1 and pyarrow.compute.all(pyarrow.compute.equal(steps, one)).as_py()
        cursor += batch.num_rows
    assert cursor == event_count
    print(f"{design} {cursor / (time.monotonic() - start_time) / 1e6:.2f} M/s {(time.process_time() - start_cpu) / cursor * 1e9:.0f} ns", flush=True)
