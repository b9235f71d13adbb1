"""Synapse's own authorization and resolution functions, over events kept in memory.

Reads one question a line and writes one answer a line, both JSON.
"""

import asyncio
import json
import logging
import sys
import traceback
from types import SimpleNamespace

from synapse import event_auth
from synapse.api.errors import AuthError
from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.crypto.event_signing import check_event_content_hash
from synapse.events import make_event_from_dict
from synapse.events.utils import prune_event
from synapse.federation.federation_base import event_from_pdu_json
from synapse.state import v2
from synapse.storage.databases.main.event_federation import StateDifference

LEVELS = ("m.room.power_levels", "")
USUAL = {"invite": [0, 50, 100], "notifications": [{"room": it} for it in (0, 50, 100)]}

# The changes of the levels of which the room has only a redacted copy, as they were sent.
sent_levels = {}


class Room:
    """Answers the questions, and is the store and the clock that Synapse asks for."""

    def __init__(self):
        self.events, self.chains = {}, {}

    async def begin(self, version):
        self.__init__()
        self.version = KNOWN_ROOM_VERSIONS[version]
        sent_levels.clear()

    async def was_sent(self, pdu):
        """The next event is a redacted copy of this one."""
        if (pdu["type"], pdu.get("state_key")) == LEVELS:
            event = event_from_pdu_json(pdu, self.version)
            sent_levels[event.event_id] = event

    async def auth_types(self, draft):
        try:
            types = event_auth.auth_types_for_event(self.version, SimpleNamespace(**draft))
            return [key for key in types if isinstance(key[1], str)]
        except (KeyError, TypeError):
            return []

    async def authorize(self, question):
        """Checks 3 to 5 on receipt, in the order of Synapse's federation handler."""
        event = event_from_pdu_json(question["pdu"], self.version)
        if not check_event_content_hash(event):
            event = prune_event(event)
        self.events[event.event_id] = event
        cited = event.auth_event_ids()
        self.chains[event.event_id] = {event.event_id}.union(*(self.chains[id] for id in cited))
        try:
            event_auth.validate_event_for_room_version(event)
            await event_auth.check_state_independent_auth_rules(self, event)
            for ids in cited, question["before"]:
                wanted = event_auth.auth_types_for_event(self.version, event)
                state = [self.events[id] for key, id in self.state(ids).items() if key in wanted]
                event_auth.check_state_dependent_auth_rules(event, state)
        except Exception as error:
            # Synapse records an AuthError as a rejection, and drops the event on any other.
            # Either way the event is in no state, and nothing that cites it is.
            rejected = make_event_from_dict(event.get_pdu_json(), self.version, {}, repr(error))
            self.events[event.event_id] = rejected
            return [event.event_id, False]
        return [event.event_id, True]

    async def resolve(self, states):
        room_id = self.events[states[0][0]].room_id
        states = [self.state(ids) for ids in states]
        state = await v2.resolve_events_with_store(self, room_id, self.version, states, None, self)
        return list(state.values())

    def state(self, ids):
        return {(self.events[id].type, self.events[id].state_key): id for id in ids}

    async def get_events(self, ids, **_):
        return {id: self.events[id] for id in ids}

    async def get_auth_chain_difference(self, _room_id, states, conflicted, _unpersisted):
        """Synapse does this in SQL. A state's chain includes its own events, as it does there."""
        chains = [self.chain(ids) for ids in states]
        subgraph = conflicted and {id for id in self.chain(conflicted) if self.chains[id] & conflicted}
        return StateDifference(set.union(*chains) - set.intersection(*chains), subgraph)

    def chain(self, ids):
        return set().union(*(self.chains[id] for id in ids))

    async def sleep(self, _duration):
        pass


def check_or_refuse(event, state, check=event_auth.check_state_dependent_auth_rules):
    """Synapse's whole resolution raises if it replays a third-party invite against malformed keys,
    or an event against old power levels whose `events` is no object. It then has no state to
    compare with, so here that one event fails its check, as it would on receipt."""
    try:
        check(event, state)
    except (KeyError, TypeError) as error:
        if "third_party_invite" not in event.content:
            raise
        raise AuthError(403, repr(error))
    except AttributeError as error:
        levels = (it for it in state if (it.type, it.state_key) == ("m.room.power_levels", ""))
        if all(hasattr(it.content.get("events", {}), "get") for it in levels):
            raise
        raise AuthError(403, repr(error))


def check_as_sent_if_proven(event, state):
    """A redacted change of the levels is also judged as it was sent, if we can work that out and its
    sender could have redacted it. What follows goes by the redacted form, as after that redaction."""
    try:
        check_or_refuse(event, state)
    except Exception:
        sent, by_key = sent_levels.get(event.event_id), {(it.type, it.state_key): it for it in state}
        if sent is None or LEVELS not in by_key or not can_be_guessed(sent, by_key[LEVELS]):
            raise
        if not is_allowed_with_its_redaction(sent, by_key):
            raise


def can_be_guessed(sent, replaced):
    new, old = stripped_from(sent), stripped_from(replaced)
    differing = [name for name in {*new, *old} if name not in new or name not in old or new[name] != old[name]]
    is_usual = lambda name: name in USUAL and (name not in new or new[name] in USUAL[name])
    return len(differing) <= 1 and all(map(is_usual, differing))


def stripped_from(event):
    kept = prune_event(event).content
    return {name: value for name, value in event.get_pdu_json()["content"].items() if name not in kept}


def is_allowed_with_its_redaction(sent, state):
    try:
        event_auth.validate_event_for_room_version(sent)
        check_or_refuse(sent, state.values())
        power = event_auth.get_user_power_level(sent.sender, {**state, LEVELS: sent})
        return power >= event_auth.get_send_level("m.room.redaction", None, sent)
    except Exception:
        return False


async def main():
    room = Room()
    for line in sys.stdin:
        name, question = json.loads(line)
        try:
            answer = {"Ok": await getattr(room, name)(question)}
        except Exception:
            answer = {"Err": traceback.format_exc()}
        print(json.dumps(answer), flush=True)


event_auth.check_state_dependent_auth_rules = check_as_sent_if_proven
logging.disable()
asyncio.run(main())
