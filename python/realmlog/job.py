"""The environment of a job's process."""

import json
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from .events import list_texts

PARAMETER_PREFIX = "REALMLOG_PARAM_"


@dataclass(frozen=True, slots=True)
class Input:
    partition: str
    run_id: str
    # The file or directory with the input's output, or None if that is stored only at uri.
    path: Path | None
    uri: str | None = None


@dataclass(frozen=True, slots=True)
class Job:
    """One run of a job. Write its output to output_path."""

    partition: str
    realm: str
    run_id: str
    attempt: int
    # The variables of the job's pattern, by their names in lower case.
    parameters: dict[str, str]
    inputs: list[Input]
    # The optional inputs that this run does not have.
    omitted_inputs: list[str]
    output_path: Path
    result_path: Path

    @classmethod
    def from_environment(cls) -> Self:
        environment = os.environ
        if "REALMLOG_RUN_ID" not in environment:
            raise RuntimeError("REALMLOG_RUN_ID is not set, so no realmlog worker has started this process")
        return cls(
            partition=environment["REALMLOG_PARTITION"],
            realm=environment["REALMLOG_REALM"],
            run_id=environment["REALMLOG_RUN_ID"],
            attempt=int(environment["REALMLOG_ATTEMPT"]),
            parameters={
                name.removeprefix(PARAMETER_PREFIX).lower(): value
                for name, value in environment.items()
                if name.startswith(PARAMETER_PREFIX)
            },
            inputs=list_inputs(Path(environment["REALMLOG_INPUT_DIR"]), read_list("REALMLOG_INPUT_MANIFEST")),
            omitted_inputs=read_list("REALMLOG_OMITTED_INPUTS"),
            output_path=Path(environment["REALMLOG_OUTPUT"]),
            result_path=Path(environment["REALMLOG_RESULT"]),
        )

    def write_result(self, result: Any) -> None:
        self.result_path.write_text(json.dumps(result, allow_nan=False), "utf-8")

    def declare_missing_inputs(self, partitions: Sequence[str]) -> None:
        """Have the run repeated once partitions are built. The process must then exit with status 0."""
        self.write_result({"missing": list_texts(partitions)})


def read_list(variable_name: str) -> list[Any]:
    path = os.environ.get(variable_name)
    return (json.loads(Path(path).read_bytes()) or []) if path else []


def list_inputs(input_directory: Path, manifest: list[Any]) -> list[Input]:
    paths = [input_directory / item["partition"] for item in manifest]
    parents = {parent for path in paths if path.exists() for parent in path.parents}
    inputs = []
    for item, path in zip(manifest, paths, strict=True):
        output_path = path / "@output" if path in parents else path
        uri = (item.get("output") or {}).get("uri")
        inputs.append(Input(item["partition"], item["run_id"], output_path if output_path.exists() else None, uri))
    return inputs
