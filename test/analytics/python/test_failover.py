"""Tests of the Python package that need no fleet."""

import http.server
import json
import os
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from realmlog import Client, Error, Job, transport


class MockNode:
    """Answers the status with members, and each other request with error_code or an empty page."""

    def __init__(self, test, error_code=None):
        self.error_code = error_code
        self.members = [self]
        self.request_count = 0
        node = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                status, answer = node.answer(self.path)
                self.wfile.write(
                    f"HTTP/1.0 {status} \r\n\r\n{json.dumps(answer)}".encode()
                )

        server = test.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        test.addCleanup(server.shutdown)
        self.address = f"127.0.0.1:{server.server_port}"

    def answer(self, path):
        if path.startswith("/v1/status") and self.error_code != "unauthenticated":
            members = [{"http_address": member.address} for member in self.members]
            return 200, {"members": members}
        self.request_count += 1
        if self.error_code:
            return 400, {"error": {"code": self.error_code, "message": ""}}
        return 200, {"events": [], "end": True}


class NodeChoiceTest(unittest.TestCase):
    def open_client(self, *nodes):
        endpoints = [f"http://{node.address}" for node in nodes]
        return self.enterContext(Client(endpoints, retry_seconds=5))

    def test_refusal_of_one_node_is_final_only_if_all_give_it(self):
        for code in ("disk_full", "unauthenticated"):
            first, second = MockNode(self, code), MockNode(self)
            client = self.open_client(first, second)
            self.assertEqual(list(client.read_latest("hq/")), [])
            second.error_code = code
            with self.assertRaisesRegex(Error, code):
                list(client.read_latest("hq/"))
            self.assertEqual((first.request_count, second.request_count), (2, 2))

    def test_client_learns_of_added_nodes(self):
        first, second = MockNode(self), MockNode(self)
        client = self.open_client(first)
        with mock.patch.object(transport, "DISCOVERY_INTERVAL_SECONDS", 0, create=True):
            list(client.read_latest("hq/"))
            first.members = [first, second]
            list(client.read_latest("hq/"))
            first.error_code = "unavailable"
            list(client.read_latest("hq/"))
        self.assertEqual(second.request_count, 1)


class JobInputTest(unittest.TestCase):
    def test_each_kind_of_input_has_its_path_or_uri(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ("hq/model/weights", "hq/day/@output", "hq/day/01"):
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            (root / name).touch()
        manifest = [
            {"partition": name, "run_id": "", "output": None}
            for name in ("hq/model", "hq/day", "hq/day/01", "hq/remote")
        ]
        manifest[-1]["output"] = {"uri": "s3://bucket/key"}
        (root / "manifest").write_text(json.dumps(manifest))
        names = ("PARTITION", "REALM", "RUN_ID", "ATTEMPT", "OUTPUT", "RESULT")
        environment = {f"REALMLOG_{name}": "1" for name in names} | {
            "REALMLOG_INPUT_DIR": str(root),
            "REALMLOG_INPUT_MANIFEST": str(root / "manifest"),
        }
        with mock.patch.dict(os.environ, environment):
            inputs = Job.from_environment().inputs
        self.assertEqual(
            [item.path for item in inputs],
            [root / "hq/model", root / "hq/day/@output", root / "hq/day/01", None],
        )
        self.assertEqual(inputs[-1].uri, "s3://bucket/key")
