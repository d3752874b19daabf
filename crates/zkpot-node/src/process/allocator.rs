//! An allocator for bursts of connections. See `journal/burst-cpu-time.md`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::{MiMalloc, sys};

/// Longer blocks come from the system, which grows them without a copy and takes their pages back.
const MAX_MIMALLOC_BLOCK_LENGTH: usize = 32 << 20;
const PREFAULT_CHUNK_LENGTH: usize = 1 << 20;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// The system's allocator until [`BurstAllocator::enable`], and then mimalloc.
///
/// mimalloc and its huge pages save a validator a fifth of its CPU time in a burst. They would cost
/// a prover in the same executable 50 MiB, and make its first proof slower.
pub struct BurstAllocator;

#[allow(unsafe_code, reason = "mimalloc has no safe interface for these")]
impl BurstAllocator {
    /// Takes all further allocations from mimalloc, which keeps its pages after a burst.
    pub fn enable() {
        // SAFETY: this takes no pointer, and mimalloc accesses its options atomically.
        unsafe { sys::mi_option_set(sys::mi_option_purge_delay, -1) };
        IS_ENABLED.store(true, Ordering::Relaxed);
    }

    /// Touches `length` bytes and returns them to mimalloc, if that is enabled.
    ///
    /// In a virtual machine, the first write to a page also faults on the host. That takes a fifth
    /// of a validator's time in the first burst after a start.
    pub fn prefault_heap(length: usize) {
        let chunk_count = if Self::is_enabled() { length / PREFAULT_CHUNK_LENGTH } else { 0 };
        let chunks = (0..chunk_count).map(|_| vec![1_u8; PREFAULT_CHUNK_LENGTH]);
        std::hint::black_box(chunks.collect::<Vec<_>>());
    }

    fn is_enabled() -> bool {
        IS_ENABLED.load(Ordering::Relaxed)
    }

    fn is_for_mimalloc(length: usize) -> bool {
        Self::is_enabled() && length <= MAX_MIMALLOC_BLOCK_LENGTH
    }

    /// The store of the flag happens before any use of a block from mimalloc, on any thread.
    fn is_from_mimalloc(block: *mut u8) -> bool {
        // SAFETY: this looks the address up in mimalloc's page map, and accepts any address.
        Self::is_enabled() && unsafe { sys::mi_any_heap_contains(block.cast()) }
    }
}

#[allow(unsafe_code, reason = "the trait is unsafe")]
// SAFETY: each method passes its caller's guarantees on, to the allocator that owns the block.
unsafe impl GlobalAlloc for BurstAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe { select_allocator(Self::is_for_mimalloc(layout.size())).alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe { select_allocator(Self::is_for_mimalloc(layout.size())).alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if new_size > MAX_MIMALLOC_BLOCK_LENGTH && Self::is_from_mimalloc(block) {
            // SAFETY: the caller guarantees that the new layout is valid, and a block from mimalloc is
            // shorter than `new_size`.
            return unsafe {
                let new_block =
                    System.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size());
                    MiMalloc.dealloc(block, layout);
                }
                new_block
            };
        }
        // SAFETY: see above.
        unsafe { select_allocator(Self::is_from_mimalloc(block)).realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: see above.
        unsafe { select_allocator(Self::is_from_mimalloc(block)).dealloc(block, layout) }
    }
}

fn select_allocator(is_mimalloc: bool) -> &'static dyn GlobalAlloc {
    if is_mimalloc { &MiMalloc } else { &System }
}

#[cfg(test)]
#[allow(unsafe_code, reason = "another test installs a global allocator")]
mod tests {
    use super::*;

    #[test]
    fn resizes_and_frees_a_block_in_the_allocator_that_made_it() {
        for size in [24, 100 << 10, 20 << 20, 64 << 20] {
            let [layout, new_layout] = [size, 2 * size].map(|n| Layout::array::<u8>(n).unwrap());
            // SAFETY: each block is used within its layout, and freed once.
            unsafe {
                let system_block = System.alloc_zeroed(layout);
                BurstAllocator::enable();
                let blocks =
                    [(system_block, false), (BurstAllocator.alloc_zeroed(layout), size < 20 << 20)];
                for (block, expected) in blocks {
                    block.write(7);
                    let block = BurstAllocator.realloc(block, layout, 2 * size);
                    assert_eq!(BurstAllocator::is_from_mimalloc(block), expected);
                    assert_eq!([block.read(), block.add(size - 1).read()], [7, 0]);
                    BurstAllocator.dealloc(block, new_layout);
                }
            }
        }
    }
}
