"""PostgreSQL takes no NUL in a text, and no long text in a key. Wherever a user puts one, it is kept or refused with a
clear error. Only a relation's type is refused for Synapse's sake, which would lose the room's later messages.
"""

from _chat import call
from _reports import CONTROL, NO_RATE_LIMITS, account, in_room, postgres, set_state
from case import expect, run
from events import MEMBER, MESSAGE, escape, noise
from world import need, until


def requests(user, room, event, text):
    part, rooms = escape(text), f"/v3/rooms/{escape(room)}"
    key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": False, "session_data": {}}
    pusher = {"kind": "http", "app_id": "a", "pushkey": "k", "app_display_name": "", "device_display_name": "", "lang": "en",
              "data": {"url": "https://push.good.test/_matrix/push/v1/notify"}}
    yield "PUT", f"/v3/user/{user.id}/account_data/{part}", {}
    yield "PUT", f"/v3/user/{user.id}/rooms/!{part}/account_data/a", {}
    yield "PUT", f"/v3/user/{user.id}/rooms/{escape(room)}/tags/{part}", {}
    yield "PUT", f"/v3/profile/{user.id}/{part}", {text: 1}
    yield "PUT", f"/v3/directory/room/{escape(f'#{text}:{user.server.name}')}", {"room_id": room}
    yield "PUT", f"/v3/sendToDevice/{part}/1", {"messages": {user.id: {"*": {}}}}
    yield "PUT", f"/v3/sendToDevice/a/{part}", {"messages": {user.id: {text: {}}, f"@{text}:p.good.test": {"*": {}}}}
    yield "PUT", f"/v3/room_keys/keys/{escape(room)}/{part}?version=1", key
    yield "PUT", f"/v3/room_keys/keys/!{part}/a?version=1", key
    yield "PUT", f"{rooms}/delayed_event/a/{part}", {"delay_ms": 60000, "content": {}}
    yield "PUT", f"{rooms}/state/a/{part}", {}
    yield "PUT", f"{rooms}/redact/${part}/1", {}
    yield "POST", f"{rooms}/receipt/m.read/{escape(event)}", {"thread_id": f"${text}"}
    yield "POST", f"{rooms}/report/${part}", {"reason": text}
    yield "POST", f"/v3/rooms/!{part}/report", {"reason": text}
    yield "POST", f"/v3/users/@{part}:{user.server.name}/report", {"reason": text}
    for kind in ("one_time_keys", "fallback_keys"):
        for name in (f"{text}:a", f"a:{text}"):
            yield "POST", "/v3/keys/upload", {kind: {name: "key"}}
    for field in ("app_id", "pushkey"):
        yield "POST", "/v3/pushers/set", pusher | {field: text}


async def story(world):
    async with postgres(world) as cluster:
        home = await world.server(top=NO_RATE_LIMITS + f'storage.url = "{cluster.url}?sslmode=disable"\nstorage.space_mib = 4000')
        alice, peer, sent = await account(home, "alice"), world.peer("p.good.test"), {}
        room = await alice.create_room("public_chat", room_version="11")
        member, first = await peer.join(home, room), await alice.say(room, "first")
        texts = ["plain"] if CONTROL else ["a\0b", noise(3000)]
        for text in texts:
            relation = {"rel_type": "org.example", "key": text, "event_id": first}
            odd = await alice.call("PUT", in_room(room, f"send/{MESSAGE}/odd"), {"m.relates_to": relation | {"rel_type": text}})
            expect(CONTROL or odd.status == 400, f"a relation that Synapse cannot store got {odd.status}")
            extra = {"m.mentions": {"user_ids": [f"@{text}:{home.name}"]}, "m.relates_to": relation}
            own = await alice.must("PUT", in_room(room, f"send/{MESSAGE}/{escape(text)}"), {"msgtype": "m.text", "body": text, **extra})
            name = await set_state(alice, room, MEMBER, {"membership": "join", "displayname": text, **extra}, alice.id)
            await peer.push(home, [member.message(text, **extra)])
            need(await until(lambda: alice.sees(room, member.last), 10), "the peer's message did not arrive")
            sent |= dict.fromkeys([own["event_id"], name, member.last], extra)
        await alice.must("POST", "/room_keys/version", {"algorithm": "org.example", "auth_data": {}})
        for text in texts:
            failed = [path[:60] for method, path, body in requests(alice, room, first, text) if (await call(alice, method, path, body)).status >= 500]
            expect(not failed, f"the server fails on {failed}")
        await home.stop()
        await home.start()
        need(await until(lambda: alice.sees(room, first), 30), "the server did not come back")
        for event, extra in sent.items():
            content = (await alice.must("GET", in_room(room, f"event/{escape(event)}")))["content"]
            expect(all(content[name] == value for name, value in extra.items()), "an event came back changed")
        await home.stop()


run(story)
