"""Each new user joins the rooms in `registration.join_rooms`.
The operator adds the usual registration for double puppeting: no URL, and all local users, not exclusively."""

from _access import CONTROL, Bridge
from case import expect, run
from world import until


async def story(world):
    puppets = Bridge(world, "doublepuppet", users="@_nobody_.*" if CONTROL else "@.*:wade\\.home\\.test.*",
                     exclusive=False, listens=False)
    home = await world.server(top=puppets.setting + 'registration.join_rooms = ["#welcome:wade.home.test:29448"]')
    room = await (await home.user("host")).create_room("public_chat", room_alias_name="welcome")
    ada = await home.user("ada")

    async def is_in():
        return room in await ada.rooms()

    expect(await until(is_in, 8), "a person who registered by herself was not joined to #welcome, and the log has "
           f"{sum('@ada' in line and 'could not join' in line for line in home.log.read_text().splitlines())} warnings of it")


run(story)
