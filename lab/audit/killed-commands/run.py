"""Kills each command that changes a data folder at each of its steps, and checks what the server then has.

    python3 lab/audit/killed-commands/run.py target/debug/wade postgres://wade@127.0.0.1/postgres [COMMAND...]

After the kill comes one other command, or a start, and then the first again. That must leave a server with its message, upload,
session and keys, and without the session that was logged out. A start in between must fail, or have the same.
It makes a schema in the database for each case, and needs gcc, zstd and psql.
"""

import concurrent.futures
import contextlib
import itertools
import json
import os
import pathlib
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
import urllib.request

HERE = pathlib.Path(__file__).resolve().parent
WADE, POSTGRES = os.path.abspath(sys.argv[1]), sys.argv[2]
SAMPLE = HERE / "../../../crates/wade/tests/samples/synapse-with-hidden-redactions.sqlite.zst"
NAME, ROOM, TOKEN = "127.220.207.10:29448", "!bCTc6hejETc0iTQmmYB__sv-IjIa0BxFVfM_QkrI8b4", "syt_YWRh_VIBZGdYbeJYfJWDLqJIf_2bpnN5"
COMMANDS = ["restore", "restored", "rotate-key", "sign-anyway", "import", "migrate", "import-synapse"]
NUMBERS = itertools.count()


class Server:
    def __init__(self, root, copy_of=None):
        number = next(NUMBERS)
        self.root, self.folder, self.port = root, root / f"case{number}", 23100 + number % 400 * 2
        self.schema, self.url, self.said = f"killed_{os.getpid()}_{number}", None, []
        shutil.copytree(copy_of.folder, self.folder) if copy_of else self.folder.mkdir()
        (self.folder / "wade.toml").write_text(f"""server_name = "{NAME}"
            data_dir = "data"
            client = {{ listen = "127.0.0.1:{self.port}", serve_federation = true }}
            federation = {{ listen = "127.0.0.1:{self.port + 1}", notaries = [] }}
            registration.mode = "open"
            limits.rate_limits = false""")

    def spawn(self, command, **variables):
        if command == "migrate" and not self.url:
            sql(f"CREATE SCHEMA IF NOT EXISTS {self.schema}")
            self.url = f"{POSTGRES}?options=-csearch_path%3D{self.schema}"
        if self.url:
            variables.update(WADE_STORAGE__URL=self.url, WADE_STORAGE__SPACE_MIB="100000")
        path = {"backup": "backup", "restore": "backup", "import": "room.jsonl", "import-synapse": "homeserver.yaml"}.get(command)
        return subprocess.Popen([WADE, command, *([self.root / path] if path else [])], cwd=self.folder, text=True,
                                env={**os.environ, "WADE_LOG": "error", **variables}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def run(self, command, kill_at=0):
        # A killed process keeps its lease for a moment.
        for _ in range(20):
            process = self.spawn(command, LD_PRELOAD=str(self.root / "kill.so"), KILL_AT=str(kill_at))
            said = process.communicate(timeout=60)[0]
            if "already in use" not in said:
                break
            time.sleep(0.5)
        self.said.append(f"{command} -> {process.returncode} {said.strip()[-200:] if process.returncode else ''}")
        return process.returncode

    def call(self, method, path, token=None, body=None):
        request = urllib.request.Request(f"http://127.0.0.1:{self.port}/_matrix{path}", body is not None and json.dumps(body).encode() or None,
                                         {"Authorization": f"Bearer {token}"} if token else {}, method=method)
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))
        except OSError:
            return None

    @contextlib.contextmanager
    def started(self):
        process = self.spawn("serve")
        while process.poll() is None and not self.call("GET", "/client/versions"):
            time.sleep(0.02)
        try:
            yield process.poll() is None
        finally:
            process.terminate()
            self.said.append(f"serve -> {process.communicate()[0].strip()[-200:]}")

    def keys(self):
        keys = self.call("GET", "/key/v2/server")
        return next(iter(keys["verify_keys"])), list(keys.get("old_verify_keys", {}))

    def remove(self):
        shutil.rmtree(self.folder)
        if any(it.startswith("migrate") for it in self.said):
            sql(f"DROP SCHEMA {self.schema} CASCADE")


def sql(statement):
    subprocess.run(["psql", POSTGRES, "-c", statement], check=True, capture_output=True)


def prepare_synapse(root):
    subprocess.run(["zstd", "-qd", SAMPLE, "-o", root / "synapse.db"], check=True)
    (root / "homeserver.yaml").write_text(json.dumps(
        {"server_name": NAME, "signing_key": "ed25519 a " + "A" * 43, "database": {"name": "sqlite3", "args": {"database": str(root / "synapse.db")}}}))
    events = sqlite3.connect(root / "synapse.db").execute("SELECT json FROM event_json JOIN events e USING (event_id) WHERE e.room_id = ? ORDER BY depth", [ROOM])
    (root / "room.jsonl").write_text("\n".join(it for it, in events))

    def faults(server):
        in_use, retired = server.keys()
        return {"the room is lost": not server.call("GET", f"/client/v3/rooms/{ROOM}/state/m.room.create", TOKEN),
                "the key is lost": "ed25519:a" not in [in_use, *retired]}
    return Server(root), faults


def prepare_wade(root):
    """A server that has been backed up, and has then ended a session and retired a key."""
    server = Server(root)
    with server.started():
        ada, thief = (server.call("POST", "/client/v3/register", None, {"username": it, "password": os.urandom(12).hex(), "auth": {"type": "m.login.dummy"}})["access_token"]
                      for it in ("ada", "thief"))
        room = server.call("POST", "/client/v3/createRoom", ada, {})["room_id"]
        event = server.call("PUT", f"/client/v3/rooms/{room}/send/m.room.message/1", ada, {"body": "Kept", "msgtype": "m.text"})["event_id"]
        upload = server.call("POST", "/media/v3/upload", ada, ["Kept"])["content_uri"]
        assert server.run("backup") == 0
        server.call("POST", "/client/v3/logout", thief, {})
    assert server.run("rotate-key") == 0
    with server.started():
        new_key, [old_key] = server.keys()

    def faults(server):
        in_use, retired = server.keys()
        return {"the message is lost": not server.call("GET", f"/client/v3/rooms/{room}/event/{event}", ada),
                "the upload is lost": not server.call("GET", f"/client/v1/media/download/{upload.removeprefix('mxc://')}", ada),
                "the ended session works": server.call("GET", "/client/v3/account/whoami", thief),
                "the old key is not retired": old_key not in retired,
                "the new key is lost": new_key not in [in_use, *retired]}
    return server, faults


def play(origin, faults, first, step, second):
    """Whether the first command was still running at that step, and what went wrong."""
    server, wrong = Server(origin.root, origin), []
    if first == "restore":
        shutil.rmtree(server.folder / "data")
    elif first == "sign-anyway":
        server.run("restored")

    def check(may_refuse):
        with server.started() as is_up:
            wrong.extend([what for what, is_so in faults(server).items() if is_so] if is_up else [] if may_refuse else ["no start"])

    was_killed = server.run(first, step) == -9
    # A command that has yet to write its first file might as well not have been given.
    has_begun = any(it.suffix != ".draft" for it in (server.folder / "data").glob("*"))
    status = check(was_killed) if has_begun and second == "serve" else server.run(second) if has_begun else None
    if status != 0 and second == "migrate" != first:
        server.url = None
    # An operator may fill the folder from another source instead.
    if has_begun and not (status == 0 and {first, second} == {"restore", "import-synapse"}):
        if was_killed:
            server.run(first)
        check(False)
    server.remove()
    if wrong:
        print(f"{first}, killed at step {step}, then {second}: {', '.join(wrong)}", *server.said, sep="\n    ", flush=True)
    return was_killed, bool(wrong)


def main(root):
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", root / "kill.so", HERE / "kill.c"], check=True)
    synapse, wade, failures = prepare_synapse(root), prepare_wade(root), 0
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        for first in sys.argv[3:] or COMMANDS:
            origin = synapse if first == "import-synapse" else wade
            for step in itertools.count(1):
                killed, failed = zip(*pool.map(lambda second: play(*origin, first, step, second), [*COMMANDS, "serve"]))
                failures += sum(failed)
                if not any(killed):
                    print(f"{first}: {step - 1} steps", flush=True)
                    break
    return failures > 0


with tempfile.TemporaryDirectory(prefix="wade-killed-") as folder:
    sys.exit(main(pathlib.Path(folder)))
