"""Starting processes, and waiting for their end."""

import asyncio
import ctypes
import signal
import subprocess
import time

prctl, PR_SET_PDEATHSIG = ctypes.CDLL(None).prctl, 1


class CouldNotRun(Exception):
    """The story could not be set up."""


def spawn(command, **options):
    """Starts a process that dies with this one."""
    return subprocess.Popen(command, preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL), **options)


async def ended(process, seconds):
    deadline = time.time() + seconds
    while process.poll() is None and time.time() < deadline:
        await asyncio.sleep(0.02)
    return process.poll()
