"""Asks whether any of some IDs was ever sequenced, which no query tells of an amendment's.

The question is a cancel of an order that never existed, with those IDs as its chain. The venue acks it if all are
unused. Otherwise the chain leads to two orders, so it is invalid and touches neither.
"""

import secrets

from .messages import Json

_PREFIX = "id-check:"


def id_check(action: Json, ids: list[str]) -> Json:
    unused = {field: _PREFIX + secrets.token_hex(12) for field in ("client_id", "ref_id", "first_id")}
    scope = {field: action[field] for field in ("account", "instrument")}
    return {"type": "cancel", **scope, **unused, "earlier_ids": ids}
