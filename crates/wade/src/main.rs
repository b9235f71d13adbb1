//! The library, with the allocator that suits it.

use std::process::ExitCode;

use libmimalloc_sys::{
    mi_option_page_full_retain, mi_option_page_max_reclaim, mi_option_purge_delay,
    mi_option_set_default,
};

fn main() -> ExitCode {
    keep_little_freed_memory();
    wade::main()
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Left alone, mimalloc gives freed memory back during some later call, and an idle server makes
/// none: it would hold its last password hash's 19 MiB until it was next busy. Each thread would also
/// keep the pages that it has filled, so that no other could use what is freed in them
/// (journal/what-a-pushed-event-costs.md).
#[expect(unsafe_code, reason = "mimalloc has no safe way to ask; see journal/rust-and-ruma.md")]
fn keep_little_freed_memory() {
    for option in [mi_option_purge_delay, mi_option_page_full_retain, mi_option_page_max_reclaim] {
        // SAFETY: setting an option is unsafe only beside other threads, and none exists yet.
        unsafe { mi_option_set_default(option, 0) }
    }
}
