"""History is for those who were invited. While Bob's server is cut off from Alice's, she writes to him, and Carol joins and speaks.
Bob's server takes the message from Carol's, stripped. Once the link is back, his client must get the text. CONTROL=1: nobody joins."""

from _mesh import CONTROL, VISIBILITY, Mesh, act, join, scroll, setting, sync, texts
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    mesh = Mesh(world)
    home, away, third = [await mesh.wade(it) for it in ("home", "away", "w1")]
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    room = await alice.create_room("private_chat", initial_state=[setting(VISIBILITY, history_visibility="invited")])
    await act(alice, room, "invite", bob)
    await join(bob, room, home)
    since, shown = (await sync(bob))["next_batch"], []

    async def is_given(text):
        nonlocal since
        answer = await sync(bob, since)
        timeline = answer.get("rooms", {}).get("join", {}).get(room, {}).get("timeline", {})
        if timeline.get("limited"):
            shown.extend((await scroll(bob, room, timeline["prev_batch"], since))[0])
        shown.extend(timeline.get("events", []))
        since = answer["next_batch"]
        return text in texts(shown)

    mesh.cut(home, away)
    said = await alice.say(room, "For Bob")
    if not CONTROL:
        await act(alice, room, "invite", carol)
        await join(carol, room, home)
        await carol.say(room, "Hello")
        await until(lambda: is_given("Hello"), 60)
    mesh.heal()

    async def is_whole():
        return (await bob.call("GET", f"/rooms/{escape(room)}/event/{escape(said)}")).body.get("content")

    need(await until(is_whole, 120), "Bob's server never got the text")
    expect(await until(lambda: is_given("For Bob"), 5), "Bob's client has the message only blank")


run(story)
