"""One user of matrix-nio, which keeps syncing and obeys a JSON command on each line of input.

`js_sdk_user.cjs` obeys the same commands.
"""

import asyncio
import json
import sys
from collections import defaultdict
from dataclasses import dataclass, field

import nio

LAZY_LOADING = {"room": {"state": {"lazy_load_members": True}}}


class Refused(Exception):
    pass


def checked(response):
    """nio returns an error for a refusal, and also for an answer that breaks its schemas."""
    if isinstance(response, nio.ErrorResponse):
        raise Refused(f"{response.status_code}: {response.message}")
    return response


def bodies(events):
    """The text of each message by its event ID, or None if it is redacted."""
    for event in events:
        if isinstance(event, (nio.BadEvent, nio.UnknownBadEvent)):
            raise ValueError(f"nio cannot read {event.source}")
    messages = (event for event in events if event.source["type"] == "m.room.message")
    return {event.event_id: getattr(event, "body", None) for event in messages}


@dataclass
class Timeline:
    """nio keeps a room's state, and leaves its messages to the application."""

    membership: str | None = None
    messages: dict = field(default_factory=dict)
    earlier: str | None = None

    def extend(self, timeline):
        if timeline.limited or self.membership != "join":
            self.messages, self.earlier = {}, timeline.prev_batch
        self.messages |= bodies(timeline.events)
        for event in timeline.events:
            if isinstance(event, nio.RedactionEvent) and event.redacts in self.messages:
                self.messages[event.redacts] = None


class User:
    def __init__(self):
        self.timelines = defaultdict(Timeline)
        self.syncing = None

    async def sync(self, timeout):
        rooms = checked(await self.client.sync(timeout, LAZY_LOADING)).rooms
        for room, update in rooms.join.items():
            self.timelines[room].extend(update.timeline)
        for membership in ("leave", "invite", "join"):
            for room in getattr(rooms, membership):
                self.timelines[room].membership = membership

    async def keep_syncing(self):
        while True:
            await self.sync(30_000)

    async def log_in(self, url, user, password):
        self.client = nio.AsyncClient(url, user)
        checked(await self.client.login(password))
        await self.sync(0)
        self.syncing = asyncio.create_task(self.keep_syncing())

    async def create_room(self, name, alias, version, initial_state):
        options = dict(name=name, alias=alias, room_version=version, initial_state=initial_state)
        return checked(await self.client.room_create(**options)).room_id

    async def join(self, room):
        return checked(await self.client.join(room)).room_id

    async def say(self, room, text):
        content = {"msgtype": "m.text", "body": text}
        return checked(await self.client.room_send(room, "m.room.message", content)).event_id

    async def set_topic(self, room, topic):
        checked(await self.client.room_put_state(room, "m.room.topic", {"topic": topic}))

    async def redact(self, room, event):
        checked(await self.client.room_redact(room, event))

    async def invite(self, room, user):
        checked(await self.client.room_invite(room, user))

    async def kick(self, room, user):
        checked(await self.client.room_kick(room, user))

    async def ban(self, room, user):
        checked(await self.client.room_ban(room, user))

    async def unban(self, room, user):
        checked(await self.client.room_unban(room, user))

    async def leave(self, room):
        checked(await self.client.room_leave(room))

    async def scroll_back(self, room):
        timeline = self.timelines[room]
        while timeline.earlier:
            page = checked(await self.client.room_messages(room, timeline.earlier, limit=5))
            timeline.messages = bodies(page.chunk[::-1]) | timeline.messages
            timeline.earlier = page.end

    async def view(self, room):
        if self.syncing.done():
            self.syncing.result()
        timeline = self.timelines[room]
        state = self.client.rooms.get(room) or self.client.invited_rooms.get(room)
        return {
            "membership": timeline.membership,
            "name": state and state.name,
            "topic": state and state.topic,
            "messages": list(timeline.messages.values()),
        }


async def main():
    user = User()
    while line := await asyncio.to_thread(sys.stdin.readline):
        name, arguments = json.loads(line)
        try:
            answer = {"Ok": await getattr(user, name)(**arguments)}
        except Refused as refusal:
            answer = {"Err": str(refusal)}
        print(json.dumps(answer), flush=True)


asyncio.run(main())
