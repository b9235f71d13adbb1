"""A PostgreSQL server for one Wade server, on a socket in a folder of its own."""

import asyncio
import glob
import os
import shutil
import signal
import subprocess
import tempfile

from processes import CouldNotRun, ended, spawn

NOBODY = 65534  # PostgreSQL does not run as root.


class Postgres:
    def __init__(self, log):
        # Debian keeps the programs off the PATH.
        path = os.pathsep.join([os.environ["PATH"], *sorted(glob.glob("/usr/lib/postgresql/*/bin"), reverse=True)])
        if not (initdb := shutil.which("initdb", path=path)):
            raise CouldNotRun("PostgreSQL is not installed")
        self.programs, self.log, self.process = os.path.dirname(os.path.realpath(initdb)), log, None
        self.folder = tempfile.mkdtemp(prefix="wade-audit-postgres-")
        self.url = f"postgres:///postgres?host={self.folder}&user=wade"
        self.owner = {"user": NOBODY, "group": NOBODY} if os.getuid() == 0 else {}
        if self.owner:
            os.chown(self.folder, NOBODY, NOBODY)
        if self.run("initdb", "--pgdata=data", "--username=wade", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync").wait():
            raise CouldNotRun(f"initdb failed: {log.read_text()[-400:]}")

    def run(self, program, *arguments):
        with self.log.open("a") as log:
            return spawn([os.path.join(self.programs, program), *arguments], cwd=self.folder, stdout=log, stderr=subprocess.STDOUT,
                         **self.owner)

    async def start(self):
        self.process = self.run("postgres", "-D", "data", "-k", self.folder, "-h", "")
        while await ended(self.run("pg_isready", "--quiet", "--host", self.folder, "--username=wade", "--dbname=postgres"), 10) != 0:
            if await ended(self.process, 0.2) is not None:
                raise CouldNotRun(f"PostgreSQL did not start: {self.log.read_text()[-400:]}")

    async def crash(self):
        """Ends it without a checkpoint."""
        self.process.send_signal(signal.SIGQUIT)
        await ended(self.process, 30)

    async def remove(self):
        if self.process:
            await self.crash()
        await asyncio.to_thread(shutil.rmtree, self.folder)
