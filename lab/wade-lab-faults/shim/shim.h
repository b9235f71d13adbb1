// A library preloaded into a server under test, which gives it an address, a clock and a disk of
// its own. It is C because it replaces functions of the C library, some of them variadic.

#define _GNU_SOURCE
#include <stdint.h>

#define INTERNAL __attribute__((visibility("hidden")))

// Shared with the lab, which changes it while the server runs: `Word` in src/shim.rs.
struct control {
    _Atomic uint64_t source_address;
    _Atomic uint64_t https_port;
    _Atomic int64_t skew_nanos;
    _Atomic uint64_t skewed_readings;
    _Atomic uint64_t keeps_undo_log;
    _Atomic uint64_t models_fsync;
    _Atomic uint64_t fsync_nanos;
    _Atomic uint64_t nanos_in_fsync;
    _Atomic uint64_t disk_full;
    _Atomic uint64_t refused_writes;
    _Atomic uint64_t loaded;
};

INTERNAL extern struct control *control;
INTERNAL extern const char *shim_dir, *data_dir;

// The file to open in place of `path`.
INTERNAL const char *redirected(const char *path);

// A fault that silently missed would make a run worthless, so the shim's own failures are fatal.
INTERNAL _Noreturn void fail(const char *what);
