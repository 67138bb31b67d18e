"""Reads one gateway's stream into the store."""

import itertools
import json
import ssl
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import IO

from .rows import Rows
from .schema import log
from .store import Store

_COMMIT_EVERY_S = 0.05
_MOST_WAITING_ROWS = 25_000
# A gateway sends a batch at least every 100 ms, and a takeover takes at most this long.
_PATIENCE_S = 2.0


@dataclass(frozen=True)
class Follower:
    store: Store
    key: str
    tls: ssl.SSLContext
    start: str | None = None
    only_trades: bool = False

    def follow(self, gateway: str) -> str:
        """Returns why it is time for another gateway. Raises ValueError if none would do better."""
        self.store.resume()
        try:
            with self._get(gateway, self._target(gateway)) as lines:
                log.info("following %s", gateway)
                return self.load(lines)
        except urllib.error.HTTPError as error:
            with error:
                if error.code == 429 or error.code >= 500:
                    raise
                try:
                    refusal = json.load(error)
                except ValueError:
                    raise ValueError(f"{error.url} answers with status {error.code}, and not as a gateway") from error
            if "cuts" not in refusal:
                raise ValueError(refusal["reason"]) from error
            self.store.undo(refusal["cuts"], refusal["cursor"])
            return "the history was cut"

    def load(self, lines: Iterable[bytes]) -> str:
        """One transaction is stored while the next is read. What is not stored at the end comes again."""
        with ThreadPoolExecutor(1) as writer:
            storing = Future[None]()
            storing.set_result(None)
            rows, stored = self._new_rows(), None
            due_s, out_of_touch_s = 0.0, None
            try:
                for line in itertools.takewhile(lambda text: text.endswith(b"\n"), lines):
                    message, now_s = json.loads(line), time.monotonic()
                    if message["type"] == "close":
                        if message["cause"] == "bad_cursor":
                            raise ValueError(message["reason"])
                        return str(message["reason"])
                    for event in message["events"]:
                        if not (self.store.starts and self.store.starts.follow(event)):
                            rows.add(event)
                    rows.is_caught_up = not message["more"]
                    if len(rows) >= _MOST_WAITING_ROWS or (now_s >= due_s and storing.done()):
                        storing.result()
                        if (reached := (message["cursor"], rows.is_caught_up)) != stored:
                            storing = writer.submit(self.store.add, rows, message["cursor"])
                            rows, stored, due_s = self._new_rows(), reached, now_s + _COMMIT_EVERY_S
                    out_of_touch_s = (out_of_touch_s or now_s) if message["unreachable_shards"] else None
                    if out_of_touch_s and now_s - out_of_touch_s > _PATIENCE_S:
                        return f"it can't reach shards {message['unreachable_shards']}"
                return "the connection has ended"
            finally:
                storing.result()

    def _new_rows(self) -> Rows:
        return Rows(self.store.zone, has_orders=not self.only_trades)

    def _target(self, gateway: str) -> str:
        with self._get(gateway, "/v1/venue") as answer:
            clears = json.load(answer)["role"] == "clearing"
        path = "/v1/clearing/trades" if self.only_trades else "/v1/clearing/orders" if clears else "/v1/firm/orders"
        cursor = self.store.cursor
        query = {"cursor": cursor} if cursor else {"from": self.start} if self.start else {}
        return f"{path}?{urllib.parse.urlencode(query)}" if query else path

    def _get(self, gateway: str, target: str) -> IO[bytes]:
        request = urllib.request.Request(gateway.rstrip("/") + target)
        request.add_unredirected_header("Authorization", f"Bearer {self.key}")
        # Plain HTTP is allowed only on loopback, and a proxy would read the key.
        proxies = urllib.request.ProxyHandler(None if request.type == "https" else {})
        opener = urllib.request.build_opener(proxies, urllib.request.HTTPSHandler(context=self.tls))
        answer: IO[bytes] = opener.open(request, timeout=_PATIENCE_S)
        return answer
