//! The C library's functions for threads, time and randomness, as a simulated thread finds them.
//!
//! The linker prefers a program's own definitions to a library's. Each of these keeps the contract
//! of the function that it replaces, and passes the call on if the thread is not simulated.

use std::{
    collections::BTreeSet,
    ffi::{c_int, c_long, c_uint, c_void},
    mem, ptr, slice,
    sync::{
        LazyLock,
        atomic::{AtomicPtr, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use libc::{clockid_t, pthread_attr_t, pthread_key_t, pthread_t, timespec};
use parking_lot::Mutex;

use super::{
    Process,
    scheduler::{self, Channel, Thread, is_simulated, now},
};

/// What the wall clock reads at the start.
const EPOCH_MS: i64 = 1_800_000_000_000;

macro_rules! replace {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty, or $real:ident $body:block)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            // Not a `OnceLock`, which would wait by calling us.
            static REAL: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
            type Real = unsafe extern "C" fn($($type),*) -> $result;
            // SAFETY: the signatures are the C library's, and callers keep its contracts.
            unsafe {
                if REAL.load(Relaxed).is_null() {
                    let name = concat!(stringify!($name), "\0");
                    REAL.store(libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()), Relaxed);
                }
                let $real = mem::transmute::<*mut c_void, Real>(REAL.load(Relaxed));
                if is_simulated() $body else { $real($($argument),*) }
            }
        }
    )*};
}

replace! {
    // It is variadic, but Linux passes its arguments as it does these.
    fn syscall(
        number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize
    ) -> c_long, or real {
        match number {
            libc::SYS_futex => {
                futex(&*(a as *const AtomicU32), b as c_int, c as u32, d as *const timespec)
            }
            libc::SYS_getrandom => getrandom(a as *mut u8, b, 0) as c_long,
            _ => real(number, a, b, c, d, e, f),
        }
    }

    fn getrandom(buffer: *mut u8, length: usize, _flags: c_uint) -> isize, or real {
        if length > 0 {
            buffer.write_bytes(0, length);
            scheduler::fill_randomly(slice::from_raw_parts_mut(buffer, length));
        }
        length as isize
    }

    fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int, or real {
        let mut reading = scheduler::look_at_clock();
        if matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE) {
            let skew = Process::current().map_or(0, Process::skew_ms);
            reading += Duration::from_millis((EPOCH_MS + skew) as u64);
        }
        let (tv_sec, tv_nsec) = (reading.as_secs() as _, reading.subsec_nanos().into());
        time.write(timespec { tv_sec, tv_nsec });
        0
    }

    fn nanosleep(length: *const timespec, _left: *mut timespec) -> c_int, or real {
        scheduler::wait(None, Some(now() + duration(&*length)));
        0
    }

    fn clock_nanosleep(
        _clock: clockid_t, flags: c_int, time: *const timespec, _left: *mut timespec
    ) -> c_int, or real {
        let from = if flags & libc::TIMER_ABSTIME == 0 { now() } else { Duration::ZERO };
        scheduler::wait(None, Some(from + duration(&*time)));
        0
    }

    fn sched_yield() -> c_int, or real {
        scheduler::yield_now();
        0
    }

    fn pthread_create(
        id: *mut pthread_t, attributes: *const pthread_attr_t, main: Main, argument: *mut c_void
    ) -> c_int, or real {
        let launch = Box::new(Launch { thread: Thread::announce(), main, argument });
        let outcome = real(id, attributes, launch_thread, Box::into_raw(launch).cast());
        assert_eq!(outcome, 0, "cannot start a thread");
        LIVING.lock().insert(*id);
        0
    }

    fn pthread_join(id: pthread_t, outcome: *mut *mut c_void) -> c_int, or real {
        while LIVING.lock().contains(&id) {
            scheduler::wait(Some(id as Channel), None);
        }
        real(id, outcome)
    }
}

fn duration(time: &timespec) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Every lock, channel and timer of `std`, parking_lot and tokio waits here in the end.
unsafe fn futex(word: &AtomicU32, operation: c_int, value: u32, time: *const timespec) -> c_long {
    let channel = word.as_ptr() as Channel;
    let from = match operation & !libc::FUTEX_PRIVATE_FLAG {
        libc::FUTEX_WAKE => return scheduler::wake(channel, value as usize) as c_long,
        libc::FUTEX_WAIT => now(),
        libc::FUTEX_WAIT_BITSET => Duration::ZERO,
        other => panic!("futex operation {other} is not simulated"),
    };
    // SAFETY: a wait's fourth argument is null or a time.
    let deadline = unsafe { time.as_ref() }.map(|time| from.saturating_add(duration(time)));
    let error = if word.load(Relaxed) == value {
        scheduler::wait(Some(channel), deadline);
        if deadline.is_none_or(|deadline| now() < deadline) {
            return 0;
        }
        libc::ETIMEDOUT
    } else {
        libc::EAGAIN
    };
    // SAFETY: every thread has its own.
    unsafe { *libc::__errno_location() = error };
    -1
}

type Main = extern "C" fn(*mut c_void) -> *mut c_void;

struct Launch {
    thread: &'static Thread,
    main: Main,
    argument: *mut c_void,
}

static LIVING: Mutex<BTreeSet<pthread_t>> = Mutex::new(BTreeSet::new());

/// A key's destructor runs after those of thread-local values, which still need the baton.
static LAST_WORD: LazyLock<pthread_key_t> = LazyLock::new(|| {
    extern "C" fn exit(id: *mut c_void) {
        LIVING.lock().remove(&(id as pthread_t));
        Thread::exit(id as Channel);
    }
    let mut key = 0;
    // SAFETY: `key` can be written.
    assert_eq!(unsafe { libc::pthread_key_create(&mut key, Some(exit)) }, 0);
    key
});

extern "C" fn launch_thread(launch: *mut c_void) -> *mut c_void {
    // SAFETY: `pthread_create` made the box, and gave it to this thread alone.
    let Launch { thread, main, argument } = *unsafe { Box::from_raw(launch.cast()) };
    thread.enter();
    // SAFETY: the key exists, and its value is never taken for a pointer.
    unsafe { libc::pthread_setspecific(*LAST_WORD, libc::pthread_self() as *const c_void) };
    main(argument)
}
