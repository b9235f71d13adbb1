"""Scripted peers that answer as Synapse does, and small things that several stories need."""

import asyncio
import os
import shutil

from events import MEMBER, MESSAGE, escape, event_id, make_event, now
from world import HostedRoom, need, refusal, until


def origin_of(request):
    return request.headers["Authorization"].partition('origin="')[2].partition('"')[0]


def pushed_to(peer):
    """The bodies of the transactions that a peer was sent."""
    return [request.body for request in peer.heard if "/v1/send/" in request.path]


async def to_device(user, kind, target, content):
    await user.must("PUT", f"/sendToDevice/{kind}/{os.urandom(8).hex()}", {"messages": {target: {"DEVICE": content}}})


async def membership_in(viewer, room, user_id):
    return (await viewer.state(room)).get((MEMBER, user_id), {}).get("content", {}).get("membership")


async def is_full(user, room):
    return (await user.call("GET", f"/rooms/{escape(room)}/members", seconds=5)).status == 200


async def join_through_a_laggard(user, room, resident, seconds=30):
    """A join through a resident that takes in nothing that it is pushed is put off for a minute."""
    async def is_decided():
        answer = await user.try_join(room, resident, seconds=seconds)
        return "has yet to catch up" not in answer.body.get("error", "") and [answer]

    answers = await until(is_decided, 120, 2)
    need(answers, "the join was put off for two minutes")
    return answers[0]


class PlainRoom(HostedRoom):
    """Takes joins into its history, refuses the banned, and tells nothing to a server without a member."""

    def __init__(self, host, local_name):
        super().__init__(host, local_name)
        for piece in (f"/state_ids/{self.id}", f"/state/{self.id}", "/v1/event/", "/get_missing_events/"):
            host.routes[piece] = self.for_members(host.routes[piece])

    def for_members(self, route):
        def guarded(request, body):
            members = [key for (kind, key), event in self.state.items() if kind == MEMBER and event["content"]["membership"] == "join"]
            is_in = any(user.partition(":")[2] == origin_of(request) for user in members)
            return route(request, body) if is_in else refusal(403, "M_FORBIDDEN")
        return guarded

    def make_join(self, request, body):
        member = self.state.get((MEMBER, request.path.rpartition("/")[2]))
        return refusal(403, "M_FORBIDDEN") if member and member["content"]["membership"] == "ban" else super().make_join(request, body)

    def send_join(self, request, join):
        answer = super().send_join(request, join)
        self.append(join)
        return {**answer, "servers_in_room": sorted({key.partition(":")[2] for kind, key in self.state if kind == MEMBER and key != join["sender"]})}

    def write(self, peer, kind, content, state_key=None):
        """The room's next event. Nobody is sent it."""
        event = make_event(peer.key, self.id, peer.user, kind, content, [event_id(self.history[-1])],
                           self.auth(peer.user, state_key, content.get("membership")), state_key, len(self.history) + 1, now())
        if state_key is None:
            self.history.append(self.host.keep(event))
        else:
            self.append(event)
        return event

    def say(self, peer, text):
        return self.write(peer, MESSAGE, {"msgtype": "m.text", "body": text})

    def backfill(self, request, _):
        """A route that a story may add."""
        named = request.query.getall("v")
        parents = self.host._serve_parents(request, {"latest_events": named, "earliest_events": [], "limit": 100})["events"]
        events = [self.host.events[it] for it in named if it in self.host.events] + parents[::-1]
        return {"origin": self.host.name, "origin_server_ts": now(), "pdus": events}

    def full_state(self, request, body):
        ids = list(map(event_id, self.history))
        if request.query["event_id"] not in ids:
            return refusal(404, "M_NOT_FOUND")
        before = [event for event in self.history[:ids.index(request.query["event_id"])] if "state_key" in event]
        return {"pdus": list({(e["type"], e["state_key"]): e for e in before}.values()), "auth_chain": before}

    def state_ids(self, request, body):
        state = self.full_state(request, body)
        return super().state_ids(request, body) if isinstance(state, dict) else state


async def empty_the_disk(server):
    """Starts the server again with nothing but its signing key."""
    server.kill()
    key = (server.data / "signing.key").read_bytes()
    shutil.rmtree(server.data)
    server.lose_ledger()
    server.data.mkdir(0o700)
    (server.data / "signing.key").touch(0o600)
    (server.data / "signing.key").write_bytes(key)
    await server.start()


async def send_edu(peer, server, kind, content, seconds=30):
    transaction = {"origin": peer.name, "origin_server_ts": now(), "pdus": [], "edus": [{"edu_type": kind, "content": content}]}
    return await peer.request(server, "PUT", f"/v1/send/{next(peer.counter)}", transaction, seconds)


def hold(peer, pieces, gate):
    """Has the peer answer on the routes that contain one of `pieces` only once the event `gate` is set."""
    def held(route):
        async def answer(*call):
            await gate.wait()
            return route(*call)
        return answer

    peer.routes.update({path: held(route) for path, route in peer.routes.items() if any(piece in path for piece in pieces)})


def serve_events_slowly(peer):
    """Fifty events a second."""
    def slow(route):
        async def answer(request, body):
            await asyncio.sleep(0.2)
            return route(request, body and {**body, "limit": 10})
        return answer

    for piece in ("/v1/event/", "/get_missing_events/"):
        peer.routes[piece] = slow(peer.routes[piece])


async def scroll(user, room):
    """The texts of all pages back to the room's beginning."""
    seen, query = [], ""
    while (page := await user.must("GET", f"/rooms/{escape(room)}/messages?dir=b&limit=100{query}")).get("end"):
        seen, query = seen + page["chunk"], f"&from={escape(page['end'])}"
    return [event["content"].get("body") for event in seen + page["chunk"]]
