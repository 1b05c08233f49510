"""A member of a consumer group."""

import re
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, Self

from .errors import Error
from .events import JSONObject, Page, decode_events
from .transport import Request, Transport, escape_name

MAX_POLL_WAIT_SECONDS = 5.0
SECONDS_BY_UNIT = {"h": 3600, "m": 60, "s": 1}


def parse_lease_seconds(duration: str) -> float:
    """Parse a Go duration of at least one second, such as 1m30s."""
    return sum(float(number) * SECONDS_BY_UNIT[unit] for number, unit in re.findall(r"([\d.]+)([hms])", duration))


class GroupMember:
    """Receives each event of its shards at least once. A thread renews its lease while a page is processed."""

    def __init__(self, transport: Transport, name: str, settings: JSONObject, progress: JSONObject) -> None:
        self._transport = transport
        self._members_path = f"/v1/groups/{escape_name(name)}/members"
        self._settings = settings
        # The lock allows one request at a time.
        self._lock = threading.Lock()
        self._join(progress)
        self._is_closed = threading.Event()
        threading.Thread(target=self._renew_lease, name=f"realmlog-group-{name}", daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _join(self, progress: JSONObject, retries_forever: bool = False) -> None:
        body = {name: value for name, value in {**self._settings, **progress}.items() if value}
        membership = self._transport.call(Request(self._members_path, body=body), retries_forever)
        self._member_path = f"{self._members_path}/{escape_name(membership['id'])}"
        self._lease_seconds = parse_lease_seconds(membership["settings"]["lease_timeout"])
        self._processed: str = membership["processed"]
        self._acknowledged_receipt = ""
        # The receipt and the token of the page in progress.
        self._pending: tuple[str, str] | None = None

    def _call(self, action: str, wait_seconds: float = 0, retries_forever: bool = False, **fields: Any) -> Any:
        body = {"receipt": self._acknowledged_receipt, **fields}
        request = Request(f"{self._member_path}/{action}", body=body, wait_seconds=wait_seconds)
        return self._transport.call(request, retries_forever)

    def _renew_lease(self) -> None:
        while not self._is_closed.wait(self._lease_seconds / 4):
            # The next poll reports an error that persists.
            with self._lock, suppress(Error):
                if self._pending and not self._is_closed.is_set():
                    self._call("renew")

    def read_pages(self, *, page_size: int = 1000, idle_seconds: float | None = None) -> Iterator[Page]:
        """Yield pages through any outage, until none has come for idle_seconds. The next iteration acknowledges a page.

        The token of a page is the argument processed of a later join_group.
        """
        idle_start = time.monotonic()
        while not self._is_closed.is_set():
            if page := self._poll(page_size, idle_seconds):
                yield page
                self.acknowledge()
                idle_start = time.monotonic()
            elif idle_seconds is not None and time.monotonic() - idle_start >= idle_seconds:
                return

    def _poll(self, page_size: int, idle_seconds: float | None) -> Page | None:
        wait_seconds = min(MAX_POLL_WAIT_SECONDS, self._lease_seconds / 2)
        if idle_seconds is not None:
            wait_seconds = min(wait_seconds, idle_seconds)
        with self._lock:
            self._pending = None
            try:
                result = self._call(
                    "poll", wait_seconds, True, processed=self._processed, limit=page_size, wait=f"{wait_seconds:f}s"
                )
            except Error as error:
                if error.code != "not_found":
                    raise
                self._join({"processed": self._processed}, retries_forever=True)
                return None
            self._acknowledged_receipt = ""
            if not result["events"]:
                return None
            self._pending = result["receipt"], result["processed"]
            return Page(decode_events(result), result["processed"])

    def acknowledge(self) -> None:
        """Mark the current page as processed. Only a loop that ends early needs this call."""
        with self._lock:
            if self._pending:
                self._acknowledged_receipt, self._processed = self._pending
                self._pending = None

    def close(self) -> None:
        """Save the acknowledged pages and leave the group."""
        if not self._is_closed.is_set():
            self._is_closed.set()
            with self._lock:
                self._call("leave")
