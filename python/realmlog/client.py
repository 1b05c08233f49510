"""The client of one realm."""

import http.client
import os
from collections.abc import Iterator, Sequence
from contextlib import closing
from typing import TYPE_CHECKING, Any, Literal, Self

from .errors import Error
from .events import (
    AppendResult,
    Event,
    ExpectedVersion,
    Filter,
    JSONObject,
    NewEvent,
    Page,
    StreamAppend,
    decode_events,
    format_time,
    list_texts,
)
from .group import GroupMember
from .transport import Credentials, Request, Transport, escape_name

if TYPE_CHECKING:
    import pyarrow

WAIT_SECONDS = 10
MAX_URL_TOKEN_LENGTH = 4000
ARROW_READ_TIMEOUT_SECONDS = 300
ALL_EVENTS = Filter()


def create_read_request(path: str, query: JSONObject, waits: bool) -> Request:
    if waits:
        query = {**query, "wait": "true", "timeout": f"{WAIT_SECONDS}s"}
    body = None
    if len(query.get("token") or "") > MAX_URL_TOKEN_LENGTH:
        query, body = {**query, "token": None}, {"token": query["token"]}
    return Request(path, query, body, wait_seconds=WAIT_SECONDS if waits else 0)


class Client:
    """Sends requests to any node of one realm. It is safe for threads.

    A request is repeated on other nodes for retry_seconds after its first transient failure. With discover_nodes,
    those include the members that the first node names.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        credentials: Credentials | None = None,
        *,
        retry_seconds: float = 30,
        discover_nodes: bool = True,
    ) -> None:
        self._transport = Transport(endpoints, credentials or Credentials(), retry_seconds, discover_nodes)

    @classmethod
    def from_environment(cls) -> Self:
        """Connect to the comma-separated URLs in REALMLOG_HTTP_ENDPOINT, which a job has."""
        endpoints = os.environ.get("REALMLOG_HTTP_ENDPOINT")
        if not endpoints:
            raise ValueError("REALMLOG_HTTP_ENDPOINT must be the URL of a node, such as http://10.0.0.11:7480")
        discover_nodes = os.environ.get("REALMLOG_NO_DISCOVERY", "").lower() in ("", "0", "false")
        return cls(endpoints.split(","), Credentials.from_environment(), discover_nodes=discover_nodes)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def append(
        self,
        stream: str,
        events: Sequence[NewEvent],
        *,
        expected_version: ExpectedVersion,
        expected_history: str | None = None,
        seal: bool = False,
        skip_duplicates: bool = False,
    ) -> AppendResult:
        """Append events to stream, atomically."""
        part = StreamAppend(stream, events, expected_version, expected_history, seal, skip_duplicates)
        return self.append_to_streams([part])[0]

    def append_to_streams(self, appends: Sequence[StreamAppend]) -> list[AppendResult]:
        """Append atomically to several streams of one realm."""
        request = Request("/v1/append", body={"appends": [part.encode() for part in appends]}, is_write=True)
        return [AppendResult.decode(fields) for fields in self._transport.call(request)["results"]]

    def read_stream(
        self,
        stream: str,
        *,
        from_version: int = 0,
        history: str | None = None,
        follow: bool = False,
        stale: bool = False,
    ) -> Iterator[Event]:
        """Yield the events of stream up to its current end or, with follow, up to its seal."""
        query: JSONObject = {"from": from_version, "history": history, "consistency": "stale" if stale else None}
        last_version = None
        while True:
            request = create_read_request(f"/v1/streams/{escape_name(stream)}", query, waits=follow)
            try:
                page = self._transport.call(request, retries_forever=follow)
            except Error as error:
                if follow and error.code == "not_found":
                    continue
                raise
            if follow or last_version is None:
                last_version = page["last_version"]
            events = [event for event in decode_events(page) if event.version <= last_version]
            yield from events
            query["from"] += len(events)
            query["history"] = page["history"] or query["history"]
            if query["from"] > last_version and (page["sealed"] or not follow):
                return

    def replay_pages(
        self,
        selection: Filter = ALL_EVENTS,
        *,
        realm: str | None = None,
        token: str | None = None,
        follow: bool = False,
        stale: bool = False,
        page_size: int = 1000,
        token_format: Literal["full", "compact", "auto"] = "auto",
    ) -> Iterator[Page]:
        """Yield the merged order, or the log of realm, after token. With follow it waits for further events forever."""
        query = {
            **selection.encode_query(),
            "realm": realm,
            "token": token,
            "limit": page_size,
            "consistency": "stale" if stale else None,
            "token_format": None if token_format == "auto" else token_format,
        }
        while True:
            page = self._transport.call(create_read_request("/v1/events", query, follow), retries_forever=follow)
            query["token"] = page["token"]
            yield Page(decode_events(page), page["token"], page.get("unverified_origins", []))
            if page["end"] and not follow:
                return

    def replay(
        self, selection: Filter = ALL_EVENTS, *, realm: str | None = None, token: str | None = None
    ) -> Iterator[Event]:
        """Yield the events of replay_pages."""
        for page in self.replay_pages(selection, realm=realm, token=token):
            yield from page.events

    def subscribe(
        self, selection: Filter = ALL_EVENTS, *, realm: str | None = None, token: str | None = None
    ) -> Iterator[Event]:
        """Yield the stored events and then the live ones, through any outage."""
        for page in self.replay_pages(selection, realm=realm, token=token, follow=True):
            yield from page.events

    def read_latest(self, stream_prefix: str) -> Iterator[Event]:
        """Yield the last event of each stream with stream_prefix, by name."""
        query = {"stream_prefix": stream_prefix}
        while True:
            page = self._transport.call(Request("/v1/latest", query))
            events = decode_events(page)
            yield from events
            if page["end"]:
                return
            query["after"] = events[-1].stream

    def read_arrow(
        self, selection: Filter = ALL_EVENTS, *, realm: str | None = None, token: str | None = None
    ) -> "Iterator[pyarrow.RecordBatch]":
        """Yield a replay as record batches, which is far faster than events. A failure of the node ends it with an error."""
        import pyarrow

        request = create_read_request("/v1/events", {**selection.encode_query(), "realm": realm, "token": token}, False)
        request.headers.update({"Accept": "application/vnd.apache.arrow.stream", "Accept-Encoding": "zstd"})
        exchange = self._transport.open(request)
        with closing(exchange.connection):
            if exchange.connection.sock:
                exchange.connection.sock.settimeout(ARROW_READ_TIMEOUT_SECONDS)
            try:
                yield from pyarrow.ipc.open_stream(pyarrow.CompressedInputStream(exchange.response, "zstd"))
            except (OSError, http.client.HTTPException) as error:
                raise Error("unavailable", f"the replay from {exchange.address} has ended early: {error!r}") from error

    def join_group(
        self,
        name: str,
        selection: Filter = ALL_EVENTS,
        *,
        processed: str | None = None,
        no_results: bool = False,
        **settings: Any,
    ) -> GroupMember:
        """Join the consumer group name. The settings are further fields of docs/groups.md, such as shard_by."""
        if selection.until:
            raise ValueError("a consumer group cannot have a filter with until")
        fields = {
            "stream_prefix": selection.stream_prefix,
            "origins": list_texts(selection.origins),
            "types": list_texts(selection.types),
            "since": format_time("since", selection.since),
            **settings,
        }
        progress = {"processed": processed, "no_results": no_results}
        return GroupMember(self._transport, name, fields, progress)

    def read_status(self) -> JSONObject:
        """Return the status of one node, without the nodes of other realms."""
        status: JSONObject = self._transport.call(Request("/v1/status", {"health": "summary"}))
        return status
