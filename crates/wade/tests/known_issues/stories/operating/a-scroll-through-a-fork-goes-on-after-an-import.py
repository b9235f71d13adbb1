"""Clients scroll into a fork on Synapse, each to another place, and go on after the move. CONTROL=1 leaves the move out."""

from _moving import CONTROL, NO_RATE_LIMITS, Community, account, move_to_wade
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    community = Community(world)
    home, away = await community.synapse(), await community.wade("wade.away.test", top=NO_RATE_LIMITS)
    ada, ben = await account(home, "ada"), await account(away, "ben")
    room = await ada.create_room("public_chat")
    succeeded(await ben.try_join(room, home.name), "the join")
    await ben.state(room)
    community.cut(home, away)
    said = [await user.say(room, "Apart") for _ in range(20) for user in (ada, ben)]
    community.heal()
    last = await ben.say(room, "Together")
    need(await until(lambda: ada.sees(room, last), 60), "the fork did not reach Synapse")
    await ada.say(room, "Merged")

    def page(direction, limit, more=""):
        return ada.must("GET", f"/rooms/{escape(room)}/messages?dir={direction}&limit={limit}{more}")

    scrolls = [(direction, await page(direction, limit)) for direction in "bf" for limit in (20, 21)]
    if not CONTROL:
        await move_to_wade(world, home)
    for direction, latest in scrolls:
        shown = [it["event_id"] for it in latest["chunk"]]
        while "end" in latest:
            latest = await page(direction, 7, f"&from={escape(latest['end'])}")
            shown += [it["event_id"] for it in latest["chunk"]]
        counts = [shown.count(it) for it in said]
        expect(set(counts) == {1}, f"with dir={direction} the messages come so often: {counts}")


run(story)
