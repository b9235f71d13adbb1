"""An SMTP server on the given port of loopback, which prints each email as a line of JSON."""

import email
import email.policy
import json
import sys

from aiosmtpd.controller import Controller


class Printer:
    async def handle_DATA(self, server, session, envelope):
        message = email.message_from_bytes(envelope.content, policy=email.policy.default)
        print(json.dumps({"to": envelope.rcpt_tos, "text": message.get_content()}), flush=True)
        return "250 OK"


Controller(Printer(), hostname="127.0.0.1", port=int(sys.argv[1]), ready_timeout=100).start()
print("{}", flush=True)
sys.stdin.read()
