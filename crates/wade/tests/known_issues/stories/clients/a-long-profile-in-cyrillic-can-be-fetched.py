"""A Synapse user has a profile of 30 KB, in Cyrillic. Synapse escapes each letter, so its answer has 90 KB.
Wade's users must still get the profile and the display name. The control's 30 KB are ASCII.
"""

from _reports import CONTROL, Community, account
from case import expect, run
from events import escape


async def story(world):
    community = Community(world)
    alice, sam = await account(await community.wade(), "alice"), await account(await community.synapse(), "sam")
    path = f"/profile/{escape(sam.id)}"
    await sam.must("PUT", f"{path}/org.example.bio", {"org.example.bio": ("ya" if CONTROL else "я") * 15_000})
    for part in ("/displayname", ""):
        answer = await alice.call("GET", path + part)
        expect(answer.status == 200, f"asking for the profile{part} gave {answer.status} {answer.body}")


run(story)
