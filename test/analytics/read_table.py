"""Prints the rows of an exported table as JSON Lines: read_table.py READER SOURCE."""

import json
import sys
import urllib.request

import duckdb
import pyarrow
import pyarrow.parquet


def read_table(reader: str, source: str) -> pyarrow.Table:
    """Read the file or URL source. For a URL, reader is the content encoding."""
    if reader == "parquet":
        return pyarrow.parquet.read_table(source)
    if reader == "duckdb":
        return pyarrow.table(duckdb.read_parquet(source))
    if reader == "arrow":
        return pyarrow.ipc.open_stream(source).read_all()
    headers = {
        "Accept": "application/vnd.apache.arrow.stream",
        "Accept-Encoding": reader,
    }
    body = urllib.request.urlopen(urllib.request.Request(source, headers=headers))
    if reader != "identity":
        body = pyarrow.CompressedInputStream(body, reader)
    return pyarrow.ipc.open_stream(body).read_all()


def print_rows(table: pyarrow.Table) -> None:
    """Print each row, with the column time in microseconds."""
    table.validate(full=True)
    times = table["time"].cast(pyarrow.timestamp("us", "UTC")).cast(pyarrow.int64())
    for row in table.drop_columns("time").append_column("time", times).to_pylist():
        print(json.dumps(row))


if __name__ == "__main__":
    print_rows(read_table(sys.argv[1], sys.argv[2]))
