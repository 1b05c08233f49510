"""Refuses a node of another realm, because sites may share addresses."""

import ssl
import urllib.parse
from pathlib import Path

from .revocations import list_signed_fields, list_uris, list_verified_chain


def parse_subject(certificate: bytes) -> tuple[str | None, str | None]:
    """Return the realm and the kind in the URI realmlog://REALM/KIND/NAME."""
    for uri in map(urllib.parse.urlsplit, list_uris(list_signed_fields(certificate))):
        if uri.scheme == "realmlog":
            return uri.netloc, uri.path.lstrip("/").partition("/")[0]
    return None, None


def read_realm(path: Path) -> str | None:
    """Return the realm of the first certificate in a PEM file."""
    body = path.read_text("latin-1").partition(ssl.PEM_HEADER)[2].partition(ssl.PEM_FOOTER)[0]
    return parse_subject(ssl.PEM_cert_to_DER_cert(ssl.PEM_HEADER + body + ssl.PEM_FOOTER))[0]


def check_node_realm(connection: ssl.SSLSocket, node_realm: str | None, own_realm: str | None) -> None:
    """Raise ssl.SSLError unless the node is of node_realm, or without that, unless an enrolled node is of own_realm."""
    if not node_realm and not own_realm:
        return
    (realm, _), *issuers = map(parse_subject, list_verified_chain(connection))
    is_enrolled = any(kind == "issuer" for _, kind in issuers)
    expected = node_realm or (own_realm if is_enrolled else realm)
    if realm != expected:
        raise ssl.SSLCertVerificationError(
            f"the node belongs to realm {realm!r}, but the credentials are for realm {expected!r}"
        )
