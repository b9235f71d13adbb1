// A disk that can fill up and lose power.
//
// Before a file in the data folder changes, what is about to be lost is appended to that file's
// undo log, and fsync discards the log. The lab plays the logs backwards once the server is dead.

#include "shim.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

_Static_assert(sizeof(long) == 8, "the *64 functions are aliases, which needs a 64-bit machine");
#define ALIAS(name, of) extern __typeof__(name) name __attribute__((alias(#of)))

// Followed in the log by `length` bytes: `Undo` in src/disk.rs.
struct undo {
    uint64_t file_size, offset, length;
};

enum { AT_POSITION = -1, CACHED_FDS = 1 << 20, LOCKS = 64 };
#define TO_THE_END INT64_MAX

// Where each descriptor leads, found at its first write so that sockets stay cheap.
static _Atomic enum __attribute__((packed)) { UNKNOWN, ELSEWHERE, ON_DISK } places[CACHED_FDS];

// Keeps a write and its record together, and an fsync from discarding the record of a later write.
static pthread_mutex_t locks[LOCKS];

static void path_of(int fd, char path[static 32]) { snprintf(path, 32, "/proc/self/fd/%d", fd); }

static bool on_disk(int fd) {
    if (!data_dir || fd < 0) return false;
    if (fd < CACHED_FDS && places[fd] != UNKNOWN) return places[fd] == ON_DISK;
    char link[32], path[PATH_MAX];
    path_of(fd, link);
    ssize_t length = readlink(link, path, sizeof path), prefix = strlen(data_dir);
    if (length < 0) return false;
    bool inside = length >= prefix && !memcmp(path, data_dir, prefix) && (length == prefix || path[prefix] == '/');
    if (fd < CACHED_FDS) places[fd] = inside ? ON_DISK : ELSEWHERE;
    return inside;
}

static int forget(int fd) {
    if (fd >= 0 && fd < CACHED_FDS && places[fd] != UNKNOWN) places[fd] = UNKNOWN;
    return fd;
}

int close(int fd) { return syscall(SYS_close, forget(fd)); }

static bool refused(int fd) {
    if (!control->disk_full || !on_disk(fd)) return false;
    control->refused_writes++;
    errno = ENOSPC;
    return true;
}

// Takes the lock of a file whose writes can be undone; otherwise returns NULL.
static pthread_mutex_t *lock(int fd, char log[static PATH_MAX]) {
    struct stat file;
    if (!control->keeps_undo_log || !on_disk(fd) || fstat(fd, &file) || !S_ISREG(file.st_mode)) return NULL;
    snprintf(log, PATH_MAX, "%s/undo/%lu", shim_dir, file.st_ino);
    pthread_mutex_t *held = &locks[file.st_ino % LOCKS];
    pthread_mutex_lock(held);
    return held;
}

static long unlock(pthread_mutex_t *held, long result) {
    if (held) pthread_mutex_unlock(held);
    return result;
}

static void read_old_bytes(int fd, void *bytes, ssize_t length, off_t offset) {
    if (pread(fd, bytes, length, offset) == length) return;
    // It was opened only for writing. Closing a second descriptor drops the process's POSIX locks
    // on the file, which is why this is not the only way: SQLite relies on them.
    char path[32];
    path_of(fd, path);
    int reader = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    if (pread(reader, bytes, length, offset) != length) fail("read what a write replaces");
    syscall(SYS_close, reader);
}

// Records how to undo a change to a range of the file, and returns the lock to hold while making it.
static pthread_mutex_t *remember(int fd, off_t offset, off_t length) {
    char log[PATH_MAX];
    pthread_mutex_t *held = lock(fd, log);
    if (!held) return NULL;

    struct stat file;
    fstat(fd, &file);
    if (offset == AT_POSITION) offset = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
    off_t existing = offset < file.st_size ? file.st_size - offset : 0;
    if (length > existing) length = existing;

    ssize_t size = sizeof(struct undo) + length;
    struct undo *record = malloc(size);
    if (!record) fail("allocate an undo record");
    *record = (struct undo){file.st_size, offset, length};
    if (length) read_old_bytes(fd, record + 1, length, offset);

    int writer = syscall(SYS_openat, AT_FDCWD, log, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    if (syscall(SYS_write, writer, record, size) != size) fail("append to an undo log");
    syscall(SYS_close, writer);
    free(record);
    return held;
}

static ssize_t write_at(int fd, const struct iovec *parts, int count, off_t offset) {
    if (refused(fd)) return -1;
    off_t length = 0;
    for (int i = 0; i < count; i++) length += parts[i].iov_len;
    pthread_mutex_t *held = remember(fd, offset, length);
    return unlock(held, syscall(SYS_pwritev2, fd, parts, count, offset, 0L, 0));
}

ssize_t write(int fd, const void *bytes, size_t length) {
    if (!on_disk(fd)) return syscall(SYS_write, fd, bytes, length);
    return write_at(fd, &(struct iovec){(void *)bytes, length}, 1, AT_POSITION);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    if (!on_disk(fd)) return syscall(SYS_writev, fd, parts, count);
    return write_at(fd, parts, count, AT_POSITION);
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    return write_at(fd, &(struct iovec){(void *)bytes, length}, 1, offset);
}
ALIAS(pwrite64, pwrite);

ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset) {
    return write_at(fd, parts, count, offset);
}
ALIAS(pwritev64, pwritev);

int ftruncate(int fd, off_t size) {
    pthread_mutex_t *held = remember(fd, size, TO_THE_END);
    return unlock(held, syscall(SYS_ftruncate, fd, size));
}
ALIAS(ftruncate64, ftruncate);

static uint64_t steady_nanos(void) {
    struct timespec now;
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
    return now.tv_sec * UINT64_C(1000000000) + now.tv_nsec;
}

static int sync_with(long call, int fd) {
    uint64_t began = steady_nanos();
    char log[PATH_MAX];
    pthread_mutex_t *held = lock(fd, log);
    int result = 0;
    if (control->models_fsync && on_disk(fd)) {
        uint64_t nanos = control->fsync_nanos;
        if (nanos) nanosleep(&(struct timespec){nanos / 1000000000, nanos % 1000000000}, NULL);
    } else {
        result = syscall(call, fd);
    }
    control->nanos_in_fsync += steady_nanos() - began;
    if (held && result == 0) unlink(log);
    return unlock(held, result);
}

int fsync(int fd) { return sync_with(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_with(SYS_fdatasync, fd); }

static int open_at(int dir, const char *path, int flags, mode_t mode) {
    bool creates = flags & O_CREAT && faccessat(dir, path, F_OK, 0) != 0;
    int fd = forget(syscall(SYS_openat, dir, redirected(path), flags & ~O_TRUNC, mode));
    if (fd < 0) return -1;
    if (creates && refused(fd)) {
        unlinkat(dir, path, 0);
        close(fd);
        errno = ENOSPC;
        return -1;
    }
    if (creates) {
        // A removed file may have left a log under the same inode.
        char log[PATH_MAX];
        pthread_mutex_t *held = lock(fd, log);
        if (held) unlock(held, unlink(log));
    } else if (flags & O_TRUNC) {
        // Fails only where O_TRUNC is ignored too, as on a pipe.
        (void)!ftruncate(fd, 0);
    }
    return fd;
}

static mode_t mode_from(int flags, va_list rest) {
    return flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
}

int open(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = mode_from(flags, rest);
    va_end(rest);
    return open_at(AT_FDCWD, path, flags, mode);
}
ALIAS(open64, open);

int openat(int dir, const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = mode_from(flags, rest);
    va_end(rest);
    return open_at(dir, path, flags, mode);
}
ALIAS(openat64, openat);
