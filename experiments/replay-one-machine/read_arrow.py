"""Usage: read_arrow.py BASE_URL EVENT_COUNT. Checks that the cursors have no gaps. TLS uses REALMLOG_CA and REALMLOG_TOKEN_FILE."""

import json
import os
import pathlib
import ssl
import sys
import time
import urllib.request

import pyarrow
import pyarrow.compute

base_url, event_count = sys.argv[1], int(sys.argv[2])
headers, tls_context = {"Accept": "application/vnd.apache.arrow.stream", "Accept-Encoding": "zstd"}, None
if base_url.startswith("https:"):
    headers["Authorization"] = "Bearer " + pathlib.Path(os.environ["REALMLOG_TOKEN_FILE"]).read_text().strip()
    tls_context = ssl.create_default_context(cafile=os.environ["REALMLOG_CA"])
cursor, one = 0, pyarrow.scalar(1)
start_time, start_cpu = time.monotonic(), time.process_time()
body = urllib.request.urlopen(urllib.request.Request(f"{base_url}/v1/events?limit={event_count}", headers=headers), context=tls_context)
for batch in pyarrow.ipc.open_stream(pyarrow.CompressedInputStream(body, "zstd")):
    steps = pyarrow.compute.pairwise_diff(batch["cursor"]).fill_null(one)
    assert batch["cursor"][0].as_py() == cursor + 1 and pyarrow.compute.all(pyarrow.compute.equal(steps, one)).as_py()
    cursor += batch.num_rows
assert cursor == event_count
print(json.dumps({"events_per_second": round(cursor / (time.monotonic() - start_time)), "cpu_ns_per_event": round((time.process_time() - start_cpu) / cursor * 1e9)}))
