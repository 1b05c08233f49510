"""Client for realmlog, and helpers for its build jobs. The manual is docs/python.md."""

from .client import Client
from .errors import Error, OutcomeUnknownError, WrongExpectedVersionError
from .events import AppendResult, Event, Filter, NewEvent, Page, StreamAppend, generate_id
from .group import GroupMember
from .job import Input, Job
from .transport import Credentials

__all__ = [
    "AppendResult",
    "Client",
    "Credentials",
    "Error",
    "Event",
    "Filter",
    "GroupMember",
    "Input",
    "Job",
    "NewEvent",
    "OutcomeUnknownError",
    "Page",
    "StreamAppend",
    "WrongExpectedVersionError",
    "generate_id",
]
