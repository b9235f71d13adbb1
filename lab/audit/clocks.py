"""Wrong clocks. Each is wrong by whole hours, so that the checks can tell from an event's time when it was really made."""

import shutil
import struct
import subprocess

from processes import CouldNotRun

HOURS = [-3, -2, -1, 0, 1, 2, 3]
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static volatile long long *seconds;
static int (*read_clock)(clockid_t, struct timespec *);

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!read_clock) {
        seconds = mmap(0, sizeof *seconds, PROT_READ, MAP_SHARED, open(getenv("CLOCK_ERROR"), O_RDONLY | O_CLOEXEC), 0);
        read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int result = read_clock(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += *seconds;
    return result;
}

time_t time(time_t *copy) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return copy ? *copy = now.tv_sec : now.tv_sec;
}
"""


def true_time(claimed, began):
    """For a story that `began` less than half an hour earlier."""
    return claimed - round((claimed - began) / 3600) * 3600


class Clock:
    """The clock of the processes that are started with its `environment`."""

    def __init__(self, folder, name, hours):
        library, self.file = folder / "clock.so", folder / f"{name}.clock"
        if not library.exists():
            if not shutil.which("cc"):
                raise CouldNotRun("wrong clocks need a C compiler")
            subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=LIBRARY, text=True, check=True)
        self.environment = {"LD_PRELOAD": str(library), "CLOCK_ERROR": str(self.file)}
        self.file.touch()
        self.set(hours)

    def set(self, hours):
        with self.file.open("r+b") as file:
            file.write(struct.pack("q", hours * 3600))
