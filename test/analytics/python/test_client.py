"""Tests of the Python package. python_test.go starts the fleet, and kills and pauses its nodes."""

import http.server
import json
import os
import threading
import time
import unittest
import urllib.request
import uuid
from datetime import UTC, datetime

from realmlog import (
    Client,
    Credentials,
    Error,
    Filter,
    NewEvent,
    OutcomeUnknownError,
    StreamAppend,
    WrongExpectedVersionError,
    generate_id,
)


def encode_nested(value):
    """Return the JSON of nested empty lists, which Python 3.13 can decode but not compare. Other values stay."""
    depth, inner = 1, value
    while isinstance(inner, list) and len(inner) == 1:
        depth, inner = depth + 1, inner[0]
    return b"[" * depth + b"]" * depth if inner == [] else value


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(Client.from_environment())
        self.prefix = f"hq/{generate_id()}/"

    def append_numbers(self, name, count):
        events = [NewEvent("Counted", index) for index in range(count)]
        return self.client.append(self.prefix + name, events, expected_version="any")

    def test_payloads_and_names_are_kept(self):
        stream = self.prefix + "a b/../%2F?#größe"
        payloads = [
            {"text": "21 °C\n", "count": 2**70},
            None,
            b"",
            b"\xff\x00",
            b"{}",
            "",
            [1.5],
        ]
        events = [
            NewEvent("Edge", payload, metadata=payload or None) for payload in payloads
        ]
        result = self.client.append(
            stream, events, expected_version="no_stream", seal=True
        )
        self.assertEqual((result.last_version, result.duplicate), (6, False))
        stored = list(self.client.read_stream(stream, follow=True))
        self.assertEqual([event.data for event in stored], payloads)
        self.assertEqual([event.id for event in stored], [event.id for event in events])
        self.assertEqual(
            (stored[0].metadata, stored[3].metadata), (payloads[0], payloads[3])
        )
        self.assertEqual(uuid.UUID(stored[0].id).version, 7)
        self.assertLess(abs((datetime.now(UTC) - stored[0].time).total_seconds()), 3600)
        self.assertTrue(
            self.client.append(
                stream, events, expected_version="no_stream", seal=True
            ).duplicate
        )

    def test_json_beyond_the_limits_of_python_is_bytes(self):
        payloads = [b"1" * 5000, b"[" * 3000 + b"]" * 3000]
        ordinary = {"data": ['"data":[', "\\"], "metadata": 1}
        for index, payload in enumerate(payloads):
            stream = f"{self.prefix}{index}"
            events = [
                NewEvent("Edge", "PAYLOAD", ordinary),
                NewEvent("Edge", ordinary, "PAYLOAD"),
            ]
            body = json.dumps(
                {"appends": [StreamAppend(stream, events, "any").encode()]}
            )
            credentials = Credentials.from_environment()
            request = urllib.request.Request(
                os.environ["REALMLOG_HTTP_ENDPOINT"] + "/v1/append",
                body.encode().replace(b'"PAYLOAD"', payload),
                {"Content-Type": "application/json", **credentials.format_headers()},
            )
            urllib.request.urlopen(
                request, context=credentials.create_tls_context()
            ).close()
            for stored in (
                self.client.read_stream(stream),
                self.client.replay(Filter(stream)),
            ):
                self.assertEqual(
                    [
                        (encode_nested(event.data), encode_nested(event.metadata))
                        for event in stored
                    ],
                    [(payload, ordinary), (ordinary, payload)],
                )

    def test_refusals_have_their_codes(self):
        self.append_numbers("counter", 3)
        with self.assertRaises(WrongExpectedVersionError) as refusal:
            self.client.append_to_streams(
                [
                    StreamAppend(
                        self.prefix + "other", [NewEvent("Counted")], "no_stream"
                    ),
                    StreamAppend(self.prefix + "counter", [], 1),
                ]
            )
        self.assertEqual(refusal.exception.current_version, 2)
        # The answer to a user without a read grant has no details.
        self.assertIsNone(
            WrongExpectedVersionError("wrong_expected_version", "").current_version
        )
        with self.assertRaisesRegex(Error, "not_found"):
            list(self.client.read_stream(self.prefix + "other"))
        with self.assertRaisesRegex(Error, "too_large"):
            self.client.append(
                self.prefix + "large",
                [NewEvent("Image", bytes(2 << 20))],
                expected_version="any",
            )
        with self.assertRaises(ValueError):
            self.client.append(
                self.prefix + "nan",
                [NewEvent("Reading", float("nan"))],
                expected_version="any",
            )
        with self.assertRaisesRegex(ValueError, "https"):
            Client("http://127.0.0.1:7480", Credentials(token="secret"))

    def test_skips_stored_events(self):
        events = [NewEvent("Counted", index) for index in range(3)]
        self.client.append(self.prefix + "counter", events[:2], expected_version="any")
        result = self.client.append(
            self.prefix + "counter",
            events[1:],
            expected_version="any",
            skip_duplicates=True,
        )
        self.assertEqual([event["duplicate"] for event in result.events], [True, False])

    def test_replay_resumes_after_each_token(self):
        self.append_numbers("counter", 2500)
        selection = Filter(stream_prefix=self.prefix, types="Counted")
        first = next(self.client.replay_pages(selection, page_size=700))
        rest = self.client.replay(selection, token=first.token)
        self.assertEqual(
            [event.data for event in [*first.events, *rest]], list(range(2500))
        )
        self.assertEqual(
            len(list(self.client.read_stream(self.prefix + "counter", from_version=1))),
            2499,
        )
        batches = self.client.read_arrow(selection, token=first.token)
        numbers = [
            json.loads(text) for batch in batches for text in batch["data"].to_pylist()
        ]
        self.assertEqual(numbers, list(range(len(first.events), 2500)))

    def test_latest_events(self):
        for index in range(3):
            self.append_numbers(f"sensor-{index}", index + 1)
        self.assertEqual(
            [event.data for event in self.client.read_latest(self.prefix)], [0, 1, 2]
        )

    def test_group_repeats_only_an_unacknowledged_page(self):
        self.append_numbers("counter", 30)
        name, selection = generate_id(), Filter(stream_prefix=self.prefix)
        with self.client.join_group(name, selection, lease_timeout="1m") as member:
            pages = member.read_pages(page_size=10)
            acknowledged = next(pages)
            next(pages)
        with self.client.join_group(
            name, selection, processed=acknowledged.token
        ) as member:
            numbers = [
                event.data
                for page in member.read_pages(idle_seconds=0)
                for event in page.events
            ]
        self.assertEqual(numbers, list(range(10, 30)))


class OutageTest(unittest.TestCase):
    """Runs against a mock node, which sends the items of answers in order."""

    def start_client(self, answers):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.wfile.write(answers.pop(0))

            do_POST = do_GET

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return self.enterContext(
            Client(
                f"http://127.0.0.1:{server.server_port}",
                retry_seconds=0,
                discover_nodes=False,
            )
        )

    def test_evicted_member_joins_after_an_outage(self):
        def format_answer(status, **fields):
            return f"HTTP/1.0 {status} \r\n\r\n{json.dumps(fields)}".encode()

        joined = format_answer(
            200, id="a", processed="", settings={"lease_timeout": "1h"}
        )
        errors = [
            format_answer(400, error={"code": code, "message": ""})
            for code in ("not_found", "unavailable")
        ]
        answers = [joined, *errors, joined]
        member = self.start_client(answers).join_group("indexer")
        self.assertEqual(list(member.read_pages(idle_seconds=0)), [])
        self.assertEqual(answers, [])

    def test_interrupted_arrow_replay_raises_an_error_of_the_package(self):
        client = self.start_client(
            [b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"]
        )
        with self.assertRaisesRegex(Error, "unavailable"):
            list(client.read_arrow())


class FailoverTest(unittest.TestCase):
    def test_appends_and_readers_continue_on_other_nodes(self):
        """Runs until the faults have ended, which seals hq/faults."""
        client, selection = (
            Client.from_environment(),
            Filter(stream_prefix="hq/counter"),
        )
        subscribed, grouped = [], set()

        def subscribe():
            for event in client.subscribe(selection):
                subscribed.append(event.data)
                if event.seal:
                    return

        def consume():
            with client.join_group("counter", selection) as member:
                for page in member.read_pages():
                    grouped.update(event.data for event in page.events)
                    if page.events[-1].seal:
                        return

        fault_reader = threading.Thread(
            target=lambda: list(client.read_stream("hq/faults", follow=True)),
            daemon=True,
        )
        readers = [
            threading.Thread(target=target, daemon=True)
            for target in (subscribe, consume)
        ]
        for thread in [fault_reader, *readers]:
            thread.start()
        count, is_last = 0, False
        while not is_last:
            is_last = not fault_reader.is_alive()
            event = NewEvent("Counted", count)
            while True:
                try:
                    result = client.append(
                        "hq/counter", [event], expected_version="any", seal=is_last
                    )
                    break
                except Error as error:
                    if (
                        not isinstance(error, OutcomeUnknownError)
                        and not error.is_transient
                    ):
                        raise
            self.assertEqual(result.last_version, count)
            count += 1
            time.sleep(0.01)
        for thread in readers:
            thread.join(float(os.environ["TEST_TIMEOUT_SECONDS"]))
        self.assertEqual(subscribed, list(range(count)))
        self.assertEqual(grouped, set(range(count)))
