//! The library, with the allocator that suits it.

use std::process::ExitCode;

fn main() -> ExitCode {
    return_freed_memory_at_once();
    wade::main()
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Left alone, mimalloc gives freed memory back during some later call, and an idle server makes
/// none: it would hold its last password hash's 19 MiB until it was next busy.
#[expect(unsafe_code, reason = "mimalloc has no safe way to ask; see journal/rust-and-ruma.md")]
fn return_freed_memory_at_once() {
    // SAFETY: setting an option is unsafe only beside other threads, and none exists yet.
    unsafe { libmimalloc_sys::mi_option_set_default(libmimalloc_sys::mi_option_purge_delay, 0) }
}
