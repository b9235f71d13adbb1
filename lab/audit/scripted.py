"""A server that a script plays. It has a key, takes every transaction, serves its own events, and knows nothing else."""

import ssl
import time

from aiohttp import web
from signedjson.key import encode_verify_key_base64, generate_signing_key, get_verify_key
from signedjson.sign import sign_json
from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.crypto.event_signing import add_hashes_and_signatures

from links import PEER_PORT, address
from oracle import identify
from people import escape, numbers
from processes import CouldNotRun


class Scripted:
    def __init__(self, world, room, nth=0):
        self.world, self.cluster, self.room = world, world.cluster, room
        self.number = len(self.cluster.servers) + nth
        self.name, self.key, self.events = self.cluster.names[self.number], generate_signing_key("a"), {}

    async def listen(self):
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(self.cluster.folder / "leaf.pem", self.cluster.folder / "leaf.key")
        runner = web.ServerRunner(web.Server(self.answer, access_log=None))
        await runner.setup()
        await web.TCPSite(runner, address(self.cluster.subnet, self.number), PEER_PORT, ssl_context=tls).start()

    async def offer(self, resident, user):
        """A template of a join, which names the resident's heads."""
        path = f"/v1/make_join/{escape(self.room.id)}/{escape(user)}?ver={self.room.version}"
        return (await self.cluster.peer_request(self, resident, "GET", path)).body.get("event")

    async def join(self, user):
        resident = self.room.core[0]
        if not (draft := await self.offer(resident, user)):
            raise CouldNotRun(f"{user} could not join")
        event_id = self.sign(draft)
        path = f"/v2/send_join/{escape(self.room.id)}/{escape(event_id)}?omit_members=true"
        await self.cluster.peer_request(self, resident, "PUT", path, self.events[event_id])
        return event_id

    async def in_state(self, *kinds):
        """The founder's present events of these types, and the create event where auth events must cite it."""
        kinds += ("m.room.create",) * (self.room.version != "12")
        state = await self.room.early[0].must("get", "GET", f"/rooms/{escape(self.room.id)}/state")
        return [event["event_id"] for event in state if event["type"] in kinds]

    def sign(self, draft, at=None):
        event = draft | {"room_id": self.room.id, "origin_server_ts": at or int(time.time() * 1000)}
        add_hashes_and_signatures(KNOWN_ROOM_VERSIONS[self.room.version], event, self.name, self.key)
        event_id, _ = identify(event, self.room.version)
        self.events[event_id] = event
        self.cluster.note("pdu", room=self.room.id, id=event_id, whole=True, pdu=event)
        return event_id

    async def push(self, server, event_ids, edus=()):
        body = {"origin": self.name, "origin_server_ts": 0, "pdus": [self.events[event_id] for event_id in event_ids], "edus": edus}
        began, answer = time.time(), await self.cluster.peer_request(self, server, "PUT", f"/v1/send/{next(numbers)}", body)
        self.cluster.note("push", t0=began, by=self.name, to=server.name, ids=event_ids, got=answer)
        return answer

    def hear(self, pdu):
        """Called with the last event of each transaction."""

    async def answer(self, request):
        if "/key/v2/server" in request.path:
            keys = {"ed25519:a": {"key": encode_verify_key_base64(get_verify_key(self.key))}}
            return web.json_response(sign_json({"server_name": self.name, "valid_until_ts": int(time.time() + 86400) * 1000,
                                                "verify_keys": keys, "old_verify_keys": {}}, self.name, self.key))
        if "/v1/send/" in request.path:
            for pdu in (await request.json()).get("pdus", [])[-1:]:
                self.hear(pdu)
            return web.json_response({"pdus": {}})
        if event := self.events.get(request.path.rpartition("/v1/event/")[2]):
            return web.json_response({"origin": self.name, "origin_server_ts": 0, "pdus": [event]})
        return web.json_response({"errcode": "M_NOT_FOUND"}, status=404)
