//! A list in a domain's heap, from Rust with no dependencies. Build it with:
//!
//!     rustc --edition 2021 linked_list.rs -L "$(pkg-config --variable=libdir gracetree)"
//!
//! Each change swaps the list's head, so a writer that is killed has made all of it or none.
use std::ffi::c_void;
use std::os::raw::{c_char, c_int};
use std::ptr::{null, null_mut};

/// `gracetree_ref`: a pointer that means the same in every process. 0 is null.
type Ref = u64;
type Handle = *mut c_void;

const OK: c_int = 0;
const CONFLICT: c_int = 1;

/// `gracetree_change`.
#[repr(C)]
struct Change {
    tag: u16,
    also_publish: *const *mut c_void,
    also_publish_count: usize,
    also_retire: *const Ref,
    also_retire_count: usize,
    keep_old: bool,
    moved: bool,
    disposal: [u64; 4],
}

const PLAIN: Change = Change {
    tag: 0,
    also_publish: null(),
    also_publish_count: 0,
    also_retire: null(),
    also_retire_count: 0,
    keep_old: false,
    moved: false,
    disposal: [0; 4],
};

#[link(name = "gracetree")]
extern "C" {
    fn gracetree_open(name: *const c_char, options: *const c_void) -> Handle;
    fn gracetree_close(domain: Handle);
    fn gracetree_root(domain: Handle, name: *const c_char) -> Handle;
    fn gracetree_register(domain: Handle, name: *const c_char) -> Handle;
    fn gracetree_unregister(processor: Handle);
    fn gracetree_lock(processor: Handle);
    fn gracetree_unlock(processor: Handle);
    fn gracetree_load(slot: Handle) -> Ref;
    fn gracetree_get(processor: Handle, block: Ref) -> *const Node;
    fn gracetree_allocate(processor: Handle, bytes: usize, draft: *mut *mut Node) -> c_int;
    fn gracetree_discard(processor: Handle, draft: *mut Node);
    fn gracetree_swap(processor: Handle, slot: Handle, expected: Ref, draft: *mut Node, change: *const Change) -> c_int;
    fn gracetree_barrier_for(processor: Handle, limit_ns: u64) -> c_int;
}

#[repr(C)]
#[derive(Clone, Copy)]
struct Node {
    value: u64,
    next: Ref,
}

/// One thread's access to the list. Its raw pointers keep it from being sent to another thread.
struct List {
    processor: Handle,
    head: Handle,
}

/// A read section. What it gives out borrows from it, so the compiler refuses a use after the section has ended.
struct Section<'a>(&'a List);

impl Section<'_> {
    fn get(&self, block: Ref) -> Option<&Node> {
        unsafe { gracetree_get(self.0.processor, block).as_ref() }
    }
    fn head(&self) -> Ref {
        unsafe { gracetree_load(self.0.head) }
    }
    fn values(&self) -> Vec<u64> {
        std::iter::successors(self.get(self.head()), |node| self.get(node.next)).map(|node| node.value).collect()
    }
}

impl Drop for Section<'_> {
    fn drop(&mut self) {
        unsafe { gracetree_unlock(self.0.processor) }
    }
}

impl List {
    fn lock(&self) -> Section<'_> {
        unsafe { gracetree_lock(self.processor) };
        Section(self)
    }

    /// Makes a copy of `node` the head, if the head is still `expected`. False if a rival came first.
    fn swap(&self, expected: Ref, node: Option<Node>, change: &Change) -> bool {
        let mut draft = null_mut();
        unsafe {
            if let Some(node) = node {
                assert_eq!(gracetree_allocate(self.processor, std::mem::size_of::<Node>(), &mut draft), OK);
                draft.write(node);
            }
            let status = gracetree_swap(self.processor, self.head, expected, draft, change);
            if status != OK {
                gracetree_discard(self.processor, draft);
                assert_eq!(status, CONFLICT);
            }
            status == OK
        }
    }

    fn push(&self, value: u64) {
        loop {
            let section = self.lock();
            let next = section.head();
            if self.swap(next, Some(Node { value, next }), &Change { keep_old: true, ..PLAIN }) {
                return;
            }
        }
    }

    /// A slot takes only a fresh block. So the second node is copied, and is retired together with the first.
    fn pop(&self) -> Option<u64> {
        loop {
            let section = self.lock();
            let head = section.head();
            let first = section.get(head)?;
            let second = section.get(first.next).copied();
            let change = Change { also_retire: &first.next, also_retire_count: second.iter().count(), ..PLAIN };
            if self.swap(head, second, &change) {
                return Some(first.value);
            }
        }
    }
}

fn main() {
    let domain = unsafe { gracetree_open(null(), null()) };
    assert!(!domain.is_null());
    let list = List {
        processor: unsafe { gracetree_register(domain, "rust\0".as_ptr().cast()) },
        head: unsafe { gracetree_root(domain, "list\0".as_ptr().cast()) },
    };
    assert!(!list.processor.is_null() && !list.head.is_null());
    for value in 1..=4 {
        list.push(value);
    }
    assert_eq!(list.pop(), Some(4));
    let values = list.lock().values();
    println!("{values:?}");
    assert_eq!(values, [3, 2, 1]);
    while list.pop().is_some() {}
    unsafe {
        assert_eq!(gracetree_barrier_for(list.processor, 10_000_000_000), OK);
        gracetree_unregister(list.processor);
        gracetree_close(domain);
    }
}
