"""Decodes the answers of nodes, whatever JSON their events have."""

import base64
import json
import re
from typing import Any

TOKEN_PATTERN = re.compile(rb'"(?:[^"\\]|\\.)*+"|[\[\]{},]')
# The members of an event are within the answer, its list of events, and the event.
EVENT_DEPTH = 3


def decode_answer(body: bytes) -> Any:
    """Decode body. A payload that is nested too deeply for Python, or has too long an integer, becomes binary."""
    try:
        return json.loads(body)
    except (ValueError, RecursionError):
        return json.loads(convert_undecodable_payloads(body))


def is_decodable(payload: bytes) -> bool:
    try:
        json.loads(b"[" * EVENT_DEPTH + payload + b"]" * EVENT_DEPTH)
    except (ValueError, RecursionError):
        return False
    return True


def convert_undecodable_payloads(body: bytes) -> bytes:
    """Replace each undecodable data or metadata of an event with data_base64 or metadata_base64."""
    parts = []
    depth = copied_end = member_start = 0
    for token in TOKEN_PATTERN.finditer(body):
        text = token.group()
        if depth == EVENT_DEPTH and text in (b",", b"}"):
            name, _, payload = body[member_start : token.start()].strip().partition(b":")
            if name in (b'"data"', b'"metadata"') and not is_decodable(payload):
                parts.append(body[copied_end:member_start])
                parts.append(b'"%s_base64":"%s"' % (name.strip(b'"'), base64.b64encode(payload)))
                copied_end = token.start()
        if text in (b"{", b"["):
            depth += 1
        elif text in (b"}", b"]"):
            depth -= 1
        if depth == EVENT_DEPTH and text in (b"{", b","):
            member_start = token.end()
    return b"".join([*parts, body[copied_end:]])
