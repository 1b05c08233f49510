"""The errors of the API."""

from typing import Any


class Error(Exception):
    """An error with a code of docs/api.md. Unless it is an OutcomeUnknownError, the append has written nothing."""

    def __init__(self, code: str, message: str, details: dict[str, Any] | None = None) -> None:
        super().__init__(code, message, details)
        self.code = code
        self.message = message
        # The further fields of the error, such as "lost", "rewound_token" and "gap".
        self.details = details or {}

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_transient(self) -> bool:
        return self.code in ("unavailable", "overloaded", "outcome_unknown")


class OutcomeUnknownError(Error):
    """The append may still commit. Repeat it with the same events, which keep their IDs."""


class WrongExpectedVersionError(Error):
    """A stream has another version than expected_version."""

    @property
    def current_version(self) -> int | None:
        """The last version of the stream, -1 if it has no events, or None for a user without a read grant."""
        return self.details.get("current_version")


def create_error(code: str, message: str, **details: Any) -> Error:
    classes = {"outcome_unknown": OutcomeUnknownError, "wrong_expected_version": WrongExpectedVersionError}
    return classes.get(code, Error)(code, message, details)
