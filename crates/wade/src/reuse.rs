//! Each thread reuses the small blocks that it has freed last, while they are still in the processor's cache.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use mimalloc::MiMalloc;

const STEP: usize = 16;
const SIZES: usize = 64;
const KEPT: usize = 64;
pub(crate) static DEPTH: AtomicUsize = AtomicUsize::new(0);

pub(crate) struct Reusing;

struct Freed {
    counts: [Cell<u8>; SIZES],
    last: [Cell<*mut u8>; SIZES],
}

thread_local! {
    static FREED: Freed = const {
        Freed { counts: [const { Cell::new(0) }; SIZES], last: [const { Cell::new(ptr::null_mut()) }; SIZES] }
    };
}

fn size_of(layout: Layout) -> Option<usize> {
    Some((layout.size() - 1) / STEP).filter(|&size| size < SIZES && layout.align() <= 8)
}

fn layout_of(size: usize) -> Layout {
    Layout::from_size_align((size + 1) * STEP, 8).expect("it is small")
}

#[expect(unsafe_code, reason = "an allocator")]
impl Freed {
    fn take(&self, size: usize) -> Option<*mut u8> {
        self.counts[size].set(self.counts[size].get().checked_sub(1)?);
        let block = self.last[size].get();
        self.last[size].set(unsafe { block.cast::<*mut u8>().read() });
        Some(block)
    }

    unsafe fn keep(&self, size: usize, block: *mut u8) -> bool {
        let count = self.counts[size].get();
        let has_room = usize::from(count) < KEPT.min(DEPTH.load(Relaxed));
        if has_room {
            unsafe { block.cast::<*mut u8>().write(self.last[size].replace(block)) };
            self.counts[size].set(count + 1);
        }
        has_room
    }
}

#[expect(unsafe_code, reason = "an allocator")]
impl Drop for Freed {
    fn drop(&mut self) {
        for size in 0..SIZES {
            while let Some(block) = self.take(size) {
                unsafe { MiMalloc.dealloc(block, layout_of(size)) }
            }
        }
    }
}

#[expect(unsafe_code, reason = "an allocator")]
unsafe impl GlobalAlloc for Reusing {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(size) = size_of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let kept = FREED.try_with(|freed| freed.take(size)).ok().flatten();
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout_of(size)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(size) = size_of(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        if FREED.try_with(|freed| unsafe { freed.keep(size, block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, layout_of(size)) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(size_of(layout).map_or(layout, layout_of)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        match (size_of(layout), size_of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, bytes) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}
