"""Debian's PostgreSQL server, on a socket in a folder of its own, and the loader."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg

from .cluster import ROOT

Database = psycopg.Connection[tuple[Any, ...]]


@contextlib.contextmanager
def postgres(encoding: str = "UTF8", tcp_port: int | None = None) -> Iterator[Database]:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin/initdb")).parent
    user = "postgres" if os.geteuid() == 0 else None  # The server doesn't run as root.
    with tempfile.TemporaryDirectory(prefix="halyard-postgres-") as folder:

        def run(program: str, *words: str) -> None:
            command = [str(programs / program), "-D", "data", *words]
            subprocess.run(command, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        if user:
            shutil.chown(folder, user)
        run("initdb", "--no-sync", "--no-locale", f"--encoding={encoding}", "--auth=trust", "--username=test")
        port, host = (tcp_port, "127.0.0.1") if tcp_port else (5432, "")
        options = f"-k {folder} -p {port} -c listen_addresses={host} -c wal_level=logical"
        run("pg_ctl", "start", "-l", "log", "-o", options)
        try:
            with psycopg.connect(f"host={folder} port={port} user=test dbname=postgres", autocommit=True) as database:
                database.execute("set client_encoding = utf8")
                yield database
        finally:
            run("pg_ctl", "stop", "-m", "immediate")


@contextlib.contextmanager
def pooler(database: Database, mode: str) -> Iterator[str]:
    """Debian's PgBouncer before that server. Yields its address."""
    folder, user = Path(database.info.host), "postgres" if os.geteuid() == 0 else None
    (folder / "users").write_text('"test" ""\n')
    (folder / "pool.ini").write_text(
        f"[databases]\npostgres = host={folder} port={database.info.port}\n[pgbouncer]\nlisten_port = 6432\n"
        f"unix_socket_dir = {folder}\nauth_type = trust\nauth_file = users\npool_mode = {mode}\n"
    )
    socket = folder / ".s.PGSQL.6432"
    with subprocess.Popen(["/usr/sbin/pgbouncer", "-q", "pool.ini"], cwd=folder, user=user) as process:
        try:
            while not socket.exists():
                assert process.poll() is None, "PgBouncer has ended"
                time.sleep(0.01)
            yield f"host={folder} port=6432 user=test dbname=postgres"
        finally:
            process.kill()
            socket.unlink(missing_ok=True)


def another(database: Database, name: str) -> Database:
    """An empty database on the same server."""
    database.execute(f"create database {name}".encode())
    return psycopg.connect(database.info.dsn, dbname=name, autocommit=True)


class Loader:
    def __init__(self, database: Database, key: str, *arguments: str) -> None:
        self._database = database
        self._process = subprocess.Popen(
            [sys.executable, "-B", "-m", "halyard.loader", "--database", database.info.dsn, *arguments],
            env={**os.environ, "HALYARD_KEY": key, "PYTHONPATH": str(ROOT / "clients" / "python")},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def await_line(self, text: str) -> None:
        lines = []
        for line in self._process.stdout or ():
            if text in line:
                return
            lines.append(line)
            assert len(lines) < 100, "".join(lines)
        raise AssertionError("the loader has ended: " + "".join(lines))

    def rows(self, query: str) -> list[tuple[Any, ...]]:
        assert self._process.poll() is None, self._process.communicate()[0]
        return self._database.execute(query.encode()).fetchall()

    def kill(self) -> None:
        if self._process.returncode is None:
            self._process.kill()
            self._process.communicate()
