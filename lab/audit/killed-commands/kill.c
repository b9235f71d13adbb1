// Kills the process just before its KILL_AT'th step that lasts: a sync, a rename, a removal or a COMMIT.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void step(void) {
    static atomic_int steps;
    if (++steps == atoi(getenv("KILL_AT"))) kill(getpid(), SIGKILL);
}

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

int fsync(int file) { step(); return REAL(fsync)(file); }
int fdatasync(int file) { step(); return REAL(fdatasync)(file); }
int rename(const char *from, const char *to) { step(); return REAL(rename)(from, to); }
int unlink(const char *path) { step(); return REAL(unlink)(path); }

// A prepared COMMIT does not show in what is sent, so it is its answer that counts.
ssize_t recv(int socket, void *bytes, size_t most, int flags) {
    ssize_t length = REAL(recv)(socket, bytes, most, flags);
    if (length > 0 && memmem(bytes, length, "COMMIT", 6)) step();
    return length;
}
