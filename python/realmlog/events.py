"""Events, appends and pages, and their JSON forms."""

import base64
import os
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, Self

JSONObject = dict[str, Any]
ExpectedVersion = int | Literal["any", "no_stream", "stream_exists"]


def generate_id() -> str:
    """Return a UUIDv7."""
    value = time.time_ns() // 1_000_000 << 80 | int.from_bytes(os.urandom(10))
    value = value & ~(0xF << 76 | 0x3 << 62) | 0x7 << 76 | 0x2 << 62
    return str(uuid.UUID(int=value))


def encode_payload(name: str, payload: Any) -> JSONObject:
    if isinstance(payload, bytes | bytearray | memoryview):
        return {f"{name}_base64": base64.b64encode(payload).decode()}
    return {name: payload}


def decode_payload(name: str, fields: JSONObject) -> Any:
    encoded = fields.get(f"{name}_base64")
    if encoded is None or (encoded and name in fields):
        return fields.get(name)
    return base64.b64decode(encoded)


def list_texts(values: str | Sequence[str]) -> list[str]:
    """Return values as a list. A single text is one value, although Python iterates over its characters."""
    return [values] if isinstance(values, str) else list(values)


def format_time(name: str, value: datetime | None) -> str | None:
    if value is not None and value.utcoffset() is None:
        raise ValueError(f"{name} {value} needs a time zone")
    return value.isoformat() if value else None


@dataclass(frozen=True, slots=True)
class NewEvent:
    """An event to append. Its data and metadata are JSON values or bytes. It gets its ID when it is created."""

    type: str
    data: Any = None
    metadata: Any = None
    id: str = field(default_factory=generate_id)

    def encode(self) -> JSONObject:
        metadata = {} if self.metadata is None else encode_payload("metadata", self.metadata)
        return {"id": self.id, "type": self.type, **encode_payload("data", self.data), **metadata}


@dataclass(frozen=True, slots=True)
class StreamAppend:
    """The part of an append that concerns one stream."""

    stream: str
    events: Sequence[NewEvent]
    expected_version: ExpectedVersion
    expected_history: str | None = None
    seal: bool = False
    skip_duplicates: bool = False

    def encode(self) -> JSONObject:
        options = {
            "expected_history": self.expected_history,
            "seal": self.seal,
            "on_duplicate": self.skip_duplicates and "skip",
        }
        return {
            "stream": self.stream,
            "expected_version": self.expected_version,
            "events": [event.encode() for event in self.events],
            **{name: value for name, value in options.items() if value},
        }


@dataclass(frozen=True, slots=True)
class AppendResult:
    stream: str
    first_version: int
    last_version: int
    position: int
    history: str
    duplicate: bool
    # With skip_duplicates, the "version" and "duplicate" of each event.
    events: list[JSONObject]

    @classmethod
    def decode(cls, fields: JSONObject) -> Self:
        return cls(
            fields["stream"],
            fields["first_version"],
            fields["last_version"],
            fields["position"],
            fields.get("history", ""),
            fields["duplicate"],
            fields.get("events", []),
        )


@dataclass(slots=True)
class Event:
    """A stored event. Its data and metadata are bytes if they are binary, or not JSON that Python can decode."""

    stream: str
    version: int
    position: int
    # The cursor is 0 outside a replay.
    cursor: int
    id: str
    type: str
    data: Any
    metadata: Any
    history: str
    time: datetime
    seal: bool

    @classmethod
    def decode(cls, fields: JSONObject) -> Self:
        return cls(
            fields["stream"],
            fields["version"],
            fields["position"],
            fields.get("cursor", 0),
            fields["id"],
            fields["type"],
            decode_payload("data", fields),
            decode_payload("metadata", fields),
            fields.get("history", ""),
            datetime.fromisoformat(fields["time"]),
            fields.get("seal", False),
        )


def decode_events(page: JSONObject) -> list[Event]:
    return [Event.decode(fields) for fields in page["events"]]


@dataclass(frozen=True, slots=True)
class Page:
    """Events of a replay, which may be none. Store token with their results, to resume after them."""

    events: list[Event]
    token: str
    unverified_origins: list[str] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class Filter:
    """Selects events. An origin, and the realm of stream_prefix, may be a pattern such as "site-*"."""

    stream_prefix: str | None = None
    origins: Sequence[str] = ()
    types: Sequence[str] = ()
    since: datetime | None = None
    until: datetime | None = None

    def encode_query(self) -> JSONObject:
        return {
            "stream_prefix": self.stream_prefix,
            "origin": list_texts(self.origins),
            "type": list_texts(self.types),
            "since": format_time("since", self.since),
            "until": format_time("until", self.until),
        }
