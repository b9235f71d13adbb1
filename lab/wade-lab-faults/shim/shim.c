// Start-up, the limit on memory, the source address and the wall clock.

#include "shim.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

// Other libraries may call us before `load` has run.
static struct control no_faults;
struct control *control = &no_faults;
const char *shim_dir, *data_dir;
static char memory_limit[PATH_MAX];
static int (*true_clock)(clockid_t, struct timespec *);

void fail(const char *what) {
    fprintf(stderr, "the lab's preload library could not %s: %m\n", what);
    abort();
}

__attribute__((constructor)) static void load(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    shim_dir = getenv("LAB_SHIM_DIR");
    if (!shim_dir) return;

    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/control", shim_dir);
    int fd = open(path, O_RDWR);
    void *shared = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (shared == MAP_FAILED) fail("map its control file");
    close(fd);
    control = shared;
    data_dir = getenv("LAB_SHIM_DISK");
    snprintf(memory_limit, sizeof memory_limit, "%s/memory_limit", shim_dir);
    control->loaded = 1;
}

// A server reads its limit from its cgroup, in either version. The lab has no right to make one.
const char *redirected(const char *path) {
    if (strstr(path, "/sys/fs/cgroup/") != path) return path;
    const char *name = strrchr(path, '/') + 1;
    if (strcmp(name, "memory.max") && strcmp(name, "memory.limit_in_bytes")) return path;
    return access(memory_limit, R_OK) == 0 ? memory_limit : path;
}

// Left alone, every connection on loopback comes from 127.0.0.1.
int connect(int fd, __CONST_SOCKADDR_ARG address, socklen_t length) {
    const struct sockaddr_in *to = address.__sockaddr_in__;
    if (control->source_address && to->sin_family == AF_INET && ntohl(to->sin_addr.s_addr) >> 24 == 127) {
        struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(control->source_address)};
        // Choosing the port at connect() lets connections to different peers share one.
        setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
        bind(fd, (struct sockaddr *)&from, sizeof from);
        if (control->https_port && to->sin_port == htons(443)) {
            struct sockaddr_in instead = *to;
            instead.sin_port = htons(control->https_port);
            return syscall(SYS_connect, fd, &instead, sizeof instead);
        }
    }
    return syscall(SYS_connect, fd, to, length);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = true_clock ? true_clock(clock, now) : syscall(SYS_clock_gettime, clock, now);
    int64_t skew = control->skew_nanos;
    if (result == 0 && skew && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t nanos = now->tv_sec * INT64_C(1000000000) + now->tv_nsec + skew;
        *now = (struct timespec){nanos / 1000000000, nanos % 1000000000};
        control->skewed_readings++;
    }
    return result;
}

int gettimeofday(struct timeval *restrict out, void *restrict obsolete_zone) {
    (void)obsolete_zone;
    struct timespec now;
    int result = clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(out, &now);
    return result;
}

time_t time(time_t *out) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (out) *out = now.tv_sec;
    return now.tv_sec;
}
