"""One user on a cold server joins all the rooms of a community at once. See README.md."""

import argparse
import concurrent.futures
import functools
import hashlib
import http.server
import json
import os
import pathlib
import shutil
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

from canonicaljson import encode_canonical_json
from signedjson.key import decode_signing_key_base64, read_signing_keys
from signedjson.sign import sign_json
from unpaddedbase64 import encode_base64

HUB, HOME = "hub.test", "home.test"
OTHERS = [f"s{n}.members.test" for n in range(100)]
PORTS = {HUB: 29100, HOME: 29110}  # For clients. The next is for peers.
OTHERS_PORT = 29120
FOUNDER = f"@founder:{HUB}"
KEYS = {it: decode_signing_key_base64("ed25519", "a", encode_base64(hashlib.sha256(it.encode()).digest())) for it in OTHERS}
PATIENCE = 900


def write_room(hubs_key, path, members):
    """A public room of version 12 with the first so many users. Gives its ID, and those of its state."""
    ids, keys = [], KEYS | {HUB: read_signing_keys(hubs_key)[0]}

    def add(kind, sender, state_key, content, kept, auth):
        event = {"type": kind, "sender": sender, "state_key": state_key, "content": content, "auth_events": auth,
                 "prev_events": ids[-1:], "depth": len(ids) + 1, "origin_server_ts": 1_700_000_000_000 + members + len(ids)}
        if ids:
            event["room_id"] = "!" + ids[0][1:]
        event["hashes"] = {"sha256": encode_base64(hashlib.sha256(encode_canonical_json(event)).digest())}
        redacted, server = encode_canonical_json(event | {"content": kept}), sender.split(":")[1]
        event["signatures"] = {server: {f"ed25519:{keys[server].version}": encode_base64(keys[server].sign(redacted).signature)}}
        print(json.dumps(event), file=file)
        ids.append("$" + encode_base64(hashlib.sha256(redacted).digest(), urlsafe=True))

    with path.open("w") as file:
        create, join, rule = {"room_version": "12"}, {"membership": "join"}, {"join_rule": "public"}
        add("m.room.create", FOUNDER, "", create, create, [])
        add("m.room.member", FOUNDER, FOUNDER, join, join, [])
        add("m.room.power_levels", FOUNDER, "", {}, {}, ids[1:2])
        add("m.room.join_rules", FOUNDER, "", rule, rule, ids[1:3])
        for n in range(members):
            user = f"@user{n}:{OTHERS[n % len(OTHERS)]}"
            add("m.room.member", user, user, join | {"displayname": f"Member {n}"}, join, ids[2:4])
    return "!" + ids[0][1:], ids


class Others(http.server.BaseHTTPRequestHandler):
    """The members' servers, which give their keys and take transactions, and know nothing else."""

    protocol_version = "HTTP/1.1"

    def answer(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        server, status, body = self.headers["Host"].split(":")[0], 200, {"pdus": {}}
        if self.path.startswith("/_matrix/key/v2/server"):
            keys = {"ed25519:a": {"key": encode_base64(bytes(KEYS[server].verify_key))}}
            document = {"server_name": server, "verify_keys": keys, "old_verify_keys": {}, "valid_until_ts": int(time.time() + 86400) * 1000}
            body = sign_json(document, server, KEYS[server])
        elif "/send/" not in self.path:
            status, body = 404, {"errcode": "M_NOT_FOUND", "error": "Not here"}
        data = json.dumps(body).encode()
        self.wfile.write(b"HTTP/1.1 %d .\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (status, len(data), data))

    do_GET = do_PUT = do_POST = answer


def serve_others(work):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(work / "leaf.pem", work / "leaf.key")
    http.server.ThreadingHTTPServer.request_queue_size = 1024
    server = http.server.ThreadingHTTPServer(("127.0.0.1", OTHERS_PORT), Others)
    server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


class Server:
    def __init__(self, wade, work, name, folder):
        self.wade, self.name, self.folder, self.process, self.token = wade, name, work / folder, None, ""
        ports = {server: port + 1 for server, port in PORTS.items()} | dict.fromkeys(OTHERS, OTHERS_PORT)
        hosts = ", ".join(f'"{server}" = "127.0.0.1:{port}"' for server, port in ports.items())
        (self.folder / "data").mkdir(parents=True, exist_ok=True)
        (self.folder / "wade.toml").write_text(f"""server_name = "{name}"
data_dir = "data"
client.listen = "127.0.0.1:{PORTS[name]}"
registration.mode = "open"
[federation]
listen = "127.0.0.1:{ports[name]}"
tls_cert = "../leaf.pem"
tls_key = "../leaf.key"
extra_ca = ["../ca.pem"]
allow_ips = ["127.0.0.1/32"]
notaries = []
hosts = {{ {hosts} }}
""")

    def run(self, *arguments, cores=None):
        log = (self.folder / "log").open("a")
        command = (["taskset", "-c", cores] if cores else []) + [self.wade, *arguments, "--config", "wade.toml"]
        return subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)

    def start(self, user, cores=None):
        self.process = self.run("serve", cores=cores)
        until(lambda: self.ask("GET", "/login"))
        body = {"username": user, "password": "only for this run", "auth": {"type": "m.login.dummy"}}
        self.token = self.ask("POST", "/register", body)["access_token"]

    def ask(self, method, path, body=None):
        """None unless it succeeds."""
        url, headers = f"http://127.0.0.1:{PORTS[self.name]}/_matrix/client/v3{path}", {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(url, body is not None and json.dumps(body).encode() or None, headers, method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE) as answer:
                return json.load(answer)
        except urllib.error.URLError:
            return None

    def cost(self):
        """Seconds of CPU, and the most MiB that it has had resident."""
        stat, status = (pathlib.Path(f"/proc/{self.process.pid}/{name}").read_text() for name in ("stat", "status"))
        return sum(map(int, stat.split()[13:15])) / os.sysconf("SC_CLK_TCK"), int(status.split("VmHWM:")[1].split()[0]) // 1024


def until(ask, pause=0.05):
    deadline = time.monotonic() + PATIENCE
    while not (answer := ask()):
        if time.monotonic() > deadline:
            raise TimeoutError("the servers have not got there")
        time.sleep(pause)
    return answer


def prepare(options):
    """Imports the rooms once for each size. The nth largest has an nth of the members of the largest."""
    work, name = options.work, f"imported-{options.rooms}-{options.events}"
    work.mkdir(parents=True, exist_ok=True)
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split()
    for rest in ("-subj /CN=ca -keyout ca.key -out ca.pem",
                 "-subj /CN=leaf -keyout leaf.key -out leaf.pem -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
                 f" -addext subjectAltName=DNS:{HUB},DNS:{HOME},DNS:*.members.test"):
        subprocess.run(request + rest.split(), cwd=work, check=True, capture_output=True)
    if not (work / name / "rooms.json").exists():
        shutil.rmtree(work / name, ignore_errors=True)
        hub, shares = Server(options.wade, work, HUB, name), [1 / n for n in range(1, options.rooms + 1)]
        hub.start("founder")
        hub.process.terminate()
        hub.process.wait()
        key = (hub.folder / "data" / "signing.key").read_text().splitlines()
        paths, rooms = [hub.folder / f"{n}.jsonl" for n in range(options.rooms)], []
        with concurrent.futures.ProcessPoolExecutor() as pool:
            for path, room in zip(paths, pool.map(functools.partial(write_room, key), paths, [int(options.events * it / sum(shares)) for it in shares])):
                if hub.run("import", path).wait():
                    raise ChildProcessError(f"the import failed: see {hub.folder}/log")
                rooms.append(room)
                path.unlink()
        (hub.folder / "rooms.json").write_text(json.dumps(rooms))
    for folder in ("hub", "home"):
        shutil.rmtree(work / folder, ignore_errors=True)
    shutil.copytree(work / name / "data", work / "hub" / "data")
    return json.loads((work / name / "rooms.json").read_text())


def play(hub, home, rooms, opened):
    """Gives each figure with the most that it may be."""
    began, full = time.monotonic(), {}

    def join(room):
        until(lambda: home.ask("POST", f"/join/{room}?via={HUB}", {}), pause=1)
        joined = time.monotonic() - began
        if room == opened:
            event = until(lambda: home.ask("PUT", f"/rooms/{room}/send/m.room.message/1", {"msgtype": "m.text", "body": "Hello"}))
            until(lambda: hub.ask("GET", f"/rooms/{room}/event/{event['event_id']}"))
        return joined, time.monotonic() - began

    def note_full():
        """A sync that asks for all members leaves a room out until its state is full."""
        query = "/sync?filter=" + urllib.parse.quote('{"room":{"state":{"types":[]},"timeline":{"limit":1}}}')
        for room in home.ask("GET", query).get("rooms", {}).get("join", {}):
            full.setdefault(room, time.monotonic() - began)
        return len(full) == len(rooms)

    with concurrent.futures.ThreadPoolExecutor(len(rooms)) as pool:
        times = dict(zip(rooms, pool.map(join, rooms)))
    until(note_full, pause=0.5)
    cpu, memory = home.cost()
    return [("heard in the open room, s", times[opened][1], 3), ("all joined, s", max(it[0] for it in times.values()), 10),
            ("the open room is full, s", full[opened], 300), ("the median room is full, s", sorted(full.values())[len(full) // 2], 300),
            ("all are full, s", max(full.values()), 300), ("the joiner's memory, MiB", memory, 1024), ("the joiner's CPU, s", cpu, None)]


def has_right_state(home, room, ids):
    state = until(lambda: home.ask("GET", f"/rooms/{room}/state"))
    return {it["event_id"] for it in state if it["state_key"] not in (f"@newcomer:{HOME}", f"@listener:{HUB}")} == set(ids)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wade", type=os.path.abspath)
    parser.add_argument("work", type=lambda it: pathlib.Path(it).absolute(), help="a folder for the servers' data, which later runs use again")
    parser.add_argument("--rooms", type=int, default=30)
    parser.add_argument("--events", type=int, default=1_000_000)
    parser.add_argument("--open", type=int, default=3, help="the room in which the user speaks, counted from the largest")
    options = parser.parse_args()
    rooms, cores = dict(prepare(options)), [str(core) for core in sorted(os.sched_getaffinity(0))]
    opened = list(rooms)[options.open - 1]
    hub, home = Server(options.wade, options.work, HUB, "hub"), Server(options.wade, options.work, HOME, "home")
    serve_others(options.work)
    try:
        hub.start("listener", ",".join(cores[-2:]))
        until(lambda: hub.ask("POST", f"/join/{opened}", {}))
        home.start("newcomer", ",".join(cores[:2]))
        figures = play(hub, home, list(rooms), opened)
        for what, figure, most in figures:
            print(f"{what:<30}{figure:>8.1f}", "MISSED" * bool(most and figure > most), flush=True)
        wrong = [room for room, ids in rooms.items() if not has_right_state(home, room, ids)]
        print("rooms with a wrong state:", wrong or "none")
    finally:
        for process in filter(None, (hub.process, home.process)):
            process.kill()
            process.wait()
    return int(bool(wrong) or any(most and figure > most for _, figure, most in figures))


if __name__ == "__main__":
    sys.exit(main())
