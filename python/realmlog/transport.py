"""HTTP requests to the nodes of one realm, with failover and retries."""

import base64
import http.client
import json
import math
import os
import random
import select
import ssl
import threading
import time
import urllib.parse
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Self, TypeVar

from .answers import decode_answer
from .errors import Error, create_error
from .events import JSONObject, list_texts
from .node_realm import check_node_realm, read_realm
from .revocations import RevocationList

CONNECT_TIMEOUT_SECONDS = 3.0
# A node that is silent for this long, beyond the wait of a request, is replaced. The value doubles with each such node.
ANSWER_TIMEOUT_SECONDS = 5.0
MIN_RETRY_DELAY_SECONDS = 0.01
MAX_RETRY_DELAY_SECONDS = 0.5
# The first request after this time asks for the members again.
DISCOVERY_INTERVAL_SECONDS = 5.0
# One node can give these refusals while the others serve the request, so each node gets one attempt.
NODE_REFUSAL_CODES = ("disk_full", "unauthenticated")

Result = TypeVar("Result")


@dataclass(frozen=True, slots=True)
class Credentials:
    """The files and secrets of docs/security.md. They need endpoints with https."""

    ca: str | os.PathLike[str] | None = None
    certificate: str | os.PathLike[str] | None = None
    key: str | os.PathLike[str] | None = None
    token: str | None = field(default=None, repr=False)
    user: str | None = None
    password: str | None = field(default=None, repr=False)
    node_realm: str | None = None

    @classmethod
    def from_environment(cls) -> Self:
        """Read the variables that the realmlog command reads."""

        def read_variable(name: str) -> str | None:
            return os.environ.get(f"REALMLOG_{name}") or None

        def read_secret(name: str) -> str | None:
            path = read_variable(f"{name}_FILE")
            return Path(path).read_text("utf-8-sig").rstrip("\r\n") if path else read_variable(name)

        return cls(
            ca=read_variable("CA"),
            certificate=read_variable("CERT"),
            key=read_variable("KEY"),
            token=read_secret("TOKEN"),
            user=read_variable("USER"),
            password=read_secret("PASSWORD"),
            node_realm=read_variable("NODE_REALM"),
        )

    def create_tls_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.ca)
        revocations = RevocationList(Path(self.ca).with_name("revoked.crl")) if self.ca else None
        node_realm, own_realm = self.node_realm, None
        if self.certificate:
            context.load_cert_chain(self.certificate, self.key or Path(self.certificate).with_suffix(".key"))
            own_realm = read_realm(Path(self.certificate))

        class CheckedSocket(ssl.SSLSocket):
            def do_handshake(self, block: bool = False) -> None:
                super().do_handshake(block)
                if revocations:
                    revocations.check_connection(self)
                check_node_realm(self, node_realm, own_realm)

        context.sslsocket_class = CheckedSocket
        return context

    def format_headers(self) -> dict[str, str]:
        if self.token:
            return {"Authorization": f"Bearer {self.token}"}
        if self.user:
            return {"Authorization": "Basic " + base64.b64encode(f"{self.user}:{self.password}".encode()).decode()}
        return {}


@dataclass(frozen=True, slots=True)
class Request:
    path: str
    query: JSONObject = field(default_factory=dict)
    # A request with a body is a POST.
    body: JSONObject | None = None
    # A write must be idempotent.
    is_write: bool = False
    # How long a healthy node may hold the request.
    wait_seconds: float = 0
    headers: dict[str, str] = field(default_factory=dict)

    def format_target(self) -> str:
        query = {name: value for name, value in self.query.items() if value is not None}
        return f"{self.path}?{urllib.parse.urlencode(query, doseq=True)}"


@dataclass(frozen=True, slots=True)
class Exchange:
    address: str
    connection: http.client.HTTPConnection
    response: http.client.HTTPResponse


def escape_name(name: str) -> str:
    """Return name as one segment of a path, which nothing normalizes."""
    return urllib.parse.quote(name, safe="").replace(".", "%2E")


def parse_endpoint(endpoint: str) -> tuple[str, str]:
    url = urllib.parse.urlsplit(endpoint)
    if url.scheme not in ("http", "https") or not url.hostname or url.path.strip("/") or url.username:
        raise ValueError(f"endpoint {endpoint!r} must be the URL of a node's HTTP port, such as http://10.0.0.11:7480")
    return url.scheme, url.netloc


class Transport:
    """Sends each request to the current node, and moves to the next one after a failure. It is safe for threads."""

    def __init__(
        self, endpoints: str | Sequence[str], credentials: Credentials, retry_seconds: float, discovers_nodes: bool
    ) -> None:
        parsed = [parse_endpoint(endpoint) for endpoint in list_texts(endpoints)]
        schemes = {scheme for scheme, _ in parsed}
        if len(schemes) != 1:
            raise ValueError(f"endpoints {endpoints!r} must be at least one URL, and all have the same scheme")
        if schemes == {"http"} and credentials != Credentials():
            raise ValueError("credentials need endpoints with https")
        self._tls_context = credentials.create_tls_context() if schemes == {"https"} else None
        self._headers = credentials.format_headers()
        self._retry_seconds = retry_seconds
        self._discovers_nodes = discovers_nodes
        self._discovered_at = -math.inf
        self._lock = threading.Lock()
        # The first address is the current one.
        self._addresses = [address for _, address in parsed]
        self._idle_connections: list[http.client.HTTPConnection] = []
        self._process_id = os.getpid()

    def close(self) -> None:
        with self._lock:
            self._close_idle_connections()

    def _close_idle_connections(self) -> None:
        while self._idle_connections:
            self._idle_connections.pop().close()

    def call(self, request: Request, retries_forever: bool = False) -> Any:
        """Return the decoded answer to request."""
        return self._retry(request, self._read_answer, math.inf if retries_forever else self._retry_seconds)

    def open(self, request: Request) -> Exchange:
        """Return the unread answer to request. The caller closes its connection."""
        return self._retry(request, lambda exchange: exchange, self._retry_seconds)

    def _retry(
        self,
        request: Request,
        finish: Callable[[Exchange], Result],
        retry_seconds: float,
    ) -> Result:
        body = (
            None
            if request.body is None
            else json.dumps(request.body, allow_nan=False, ensure_ascii=False, separators=(",", ":")).encode()
        )
        deadline = None
        delay_seconds, answer_seconds = MIN_RETRY_DELAY_SECONDS, ANSWER_TIMEOUT_SECONDS
        may_commit = False
        refusing_addresses: set[str] = set()
        while True:
            address, start = self._addresses[0], time.monotonic()
            try:
                self._discover_nodes(address)
                return self._attempt(address, request, body, request.wait_seconds + answer_seconds, finish)
            except Error as error:
                now = time.monotonic()
                deadline = deadline or now + retry_seconds
                may_commit = may_commit or error.code == "outcome_unknown"
                is_retriable = error.is_transient
                if error.code in NODE_REFUSAL_CODES:
                    is_new = address not in refusing_addresses
                    refusing_addresses.add(address)
                    is_retriable = is_new and not refusing_addresses.issuperset(self._addresses)
                if not is_retriable or now >= deadline:
                    if may_commit and error.code != "outcome_unknown":
                        message = f"an earlier attempt may have taken effect; the last one returned {error}"
                        raise create_error("outcome_unknown", message) from error
                    raise
                if isinstance(error.__cause__, TimeoutError):
                    answer_seconds = min(2 * answer_seconds, 8 * ANSWER_TIMEOUT_SECONDS)
                elif "wait" in request.query and now - start >= request.wait_seconds:
                    # Only a read that does not wait tells a node without new events from one without a majority.
                    query = {name: value for name, value in request.query.items() if name != "wait"}
                    request = replace(request, query=query)
                    continue
                if error.code != "overloaded":
                    self._replace_node(address)
            time.sleep(delay_seconds * random.uniform(0.5, 1))
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def _discover_nodes(self, address: str) -> None:
        if not self._discovers_nodes or time.monotonic() < self._discovered_at + DISCOVERY_INTERVAL_SECONDS:
            return
        request = Request("/v1/status", {"brief": "true"})
        status = self._attempt(address, request, None, ANSWER_TIMEOUT_SECONDS, self._read_answer)
        with self._lock:
            discovered = [member["http_address"] for member in status["members"] if member["http_address"]]
            self._addresses = list(dict.fromkeys(self._addresses + discovered))
            if discovered:
                self._discovered_at = time.monotonic()

    def _replace_node(self, address: str) -> None:
        with self._lock:
            if self._addresses[0] == address:
                self._addresses = [*self._addresses[1:], address]
                self._close_idle_connections()

    def _acquire_connection(self, address: str) -> http.client.HTTPConnection:
        with self._lock:
            if self._process_id != os.getpid():
                # After a fork, the parent process keeps using these sockets.
                self._close_idle_connections()
                self._process_id = os.getpid()
            while self._idle_connections and self._addresses[0] == address:
                connection = self._idle_connections.pop()
                poller = select.poll()
                poller.register(connection.sock, select.POLLIN)
                # An idle connection is readable only if the node has closed it.
                if not poller.poll(0):
                    return connection
                connection.close()
        if self._tls_context:
            connection = http.client.HTTPSConnection(
                address, timeout=CONNECT_TIMEOUT_SECONDS, context=self._tls_context
            )
        else:
            connection = http.client.HTTPConnection(address, timeout=CONNECT_TIMEOUT_SECONDS)
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise create_error("unavailable", f"cannot connect to {address}: {error}") from error
        return connection

    def _attempt(
        self,
        address: str,
        request: Request,
        body: bytes | None,
        timeout_seconds: float,
        finish: Callable[[Exchange], Result],
    ) -> Result:
        connection = self._acquire_connection(address)
        headers = {"Content-Type": "application/json", **self._headers, **request.headers}
        try:
            connection.sock.settimeout(timeout_seconds)
            try:
                connection.request("GET" if body is None else "POST", request.format_target(), body, headers)
            except (BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                pass  # A node that refuses a large body answers before it has read all of it.
            exchange = Exchange(address, connection, connection.getresponse())
            if exchange.response.status != http.HTTPStatus.OK:
                raise read_error(exchange)
            return finish(exchange)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            code = "outcome_unknown" if request.is_write else "unavailable"
            raise create_error(code, f"no answer from {address}: {error!r}") from error

    def _read_answer(self, exchange: Exchange) -> Any:
        body = exchange.response.read()
        with self._lock:
            if exchange.connection.sock and self._addresses[0] == exchange.address:
                self._idle_connections.append(exchange.connection)
            else:
                exchange.connection.close()
        return decode_answer(body)


def read_error(exchange: Exchange) -> Error:
    body = exchange.response.read()
    exchange.connection.close()
    try:
        return create_error(**json.loads(body)["error"])
    except (ValueError, LookupError, TypeError) as error:
        # Such an answer is from a proxy, which may have passed the request on.
        raise http.client.HTTPException(f"HTTP status {exchange.response.status}: {body[:200]!r}") from error
