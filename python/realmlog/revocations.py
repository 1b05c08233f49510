"""Checks a node's certificates against revoked.crl.

OpenSSL cannot: it needs a list from the intermediate CA of an enrolled node, and does not know revocations by name.
"""

import base64
import functools
import hashlib
import re
import ssl
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

INTEGER_TAG, SEQUENCE_TAG, URI_TAG, EXTENSIONS_TAG = 0x02, 0x30, 0x86, 0xA3
ALTERNATIVE_NAME_OID = bytes.fromhex("551d11")
# A revocation by name is an entry whose serial number is a hash of the name, followed by a time in nanoseconds.
NAME_HASH_BYTES, TIME_BITS = 12, 64


def split_elements(content: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the tag and the content of each DER element."""
    offset = 0
    while offset < len(content):
        tag, length = content[offset : offset + 2]
        offset += 2
        if length & 0x80:
            size = length & 0x7F
            length, offset = int.from_bytes(content[offset : offset + size]), offset + size
        if offset + length > len(content):
            raise ValueError("a DER element is truncated")
        yield tag, content[offset : offset + length]
        offset += length


def read_first(content: bytes) -> bytes:
    (_, first), *_ = split_elements(content)
    return first


def list_signed_fields(encoded: bytes) -> list[tuple[int, bytes]]:
    """Return the fields of a certificate or revocation list that its signature covers."""
    return list(split_elements(read_first(read_first(encoded))))


@functools.lru_cache(maxsize=4)
def parse_serials(content: bytes) -> frozenset[int]:
    """Return the serial numbers in all PEM revocation lists of content."""
    blocks = re.findall(rb"-----BEGIN X509 CRL-----(.*?)-----END X509 CRL-----", content, re.DOTALL)
    if not blocks:
        raise ValueError("it has no PEM revocation list")
    serials: set[int] = set()
    for block in blocks:
        # The first two sequences are the algorithm and the issuer.
        sequences = [field for tag, field in list_signed_fields(base64.b64decode(block)) if tag == SEQUENCE_TAG]
        for entries in sequences[2:]:
            serials.update(int.from_bytes(read_first(entry)) for _, entry in split_elements(entries))
    return frozenset(serials)


def list_uris(fields: list[tuple[int, bytes]]) -> Iterator[str]:
    for extensions in (field for tag, field in fields if tag == EXTENSIONS_TAG):
        for _, extension in split_elements(read_first(extensions)):
            (_, identifier), *_, (_, value) = split_elements(extension)
            if identifier == ALTERNATIVE_NAME_OID:
                yield from (name.decode() for tag, name in split_elements(read_first(value)) if tag == URI_TAG)


def is_revoked(certificate: bytes, serials: frozenset[int]) -> bool:
    fields = list_signed_fields(certificate)
    if int.from_bytes(next(field for tag, field in fields if tag == INTEGER_TAG)) in serials:
        return True
    for uri in map(urllib.parse.urlsplit, list_uris(fields)):
        if uri.scheme != "realmlog":
            continue
        issue_time = int(urllib.parse.parse_qs(uri.query).get("issued", ["0"])[0])
        for name in (uri.netloc, f"{uri.netloc}/{urllib.parse.unquote(uri.path).rpartition('/')[2]}"):
            prefix = int.from_bytes(b"\x01" + hashlib.sha256(name.encode()).digest()[1:NAME_HASH_BYTES])
            if any(serial >> TIME_BITS == prefix and serial % (1 << TIME_BITS) >= issue_time for serial in serials):
                return True
    return False


def list_verified_chain(connection: ssl.SSLSocket) -> list[bytes]:
    if hasattr(connection, "get_verified_chain"):
        return list(connection.get_verified_chain())
    # The method is public from Python 3.13.
    chain = connection._sslobj.get_verified_chain()  # type: ignore[attr-defined]
    return [ssl.PEM_cert_to_DER_cert(certificate.public_bytes()) for certificate in chain]


class RevocationList:
    """Reads its file for each connection. An older file undoes no revocation."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._serials: frozenset[int] = frozenset()
        self._reload()

    def _reload(self) -> None:
        try:
            self._serials |= parse_serials(self._path.read_bytes())
        except FileNotFoundError:
            pass
        except ValueError as error:
            raise ssl.SSLError(f"{self._path} is damaged: {error}") from error

    def check_connection(self, connection: ssl.SSLSocket) -> None:
        """Raise ssl.SSLError if the certificate of the node, or of its intermediate CA, is revoked."""
        self._reload()
        if self._serials and any(is_revoked(item, self._serials) for item in list_verified_chain(connection)):
            raise ssl.SSLCertVerificationError(f"the certificate of the node is revoked in {self._path}")
