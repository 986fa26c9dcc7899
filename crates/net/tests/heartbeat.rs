//! Heartbeats. They have a binary of their own, since that replaces the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::net::TcpListener;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use holdfast_net::{Heartbeat, LinkEvent, Links};
use mio::{Events, Poll};

static CALLS_OF_HEARTBEAT_THREAD: AtomicUsize = AtomicUsize::new(0);

struct Counting;

fn count_call() {
    let mut name = [0u8; 16];
    // SAFETY: the kernel writes at most 16 bytes.
    unsafe { libc::prctl(libc::PR_GET_NAME, name.as_mut_ptr()) };
    CALLS_OF_HEARTBEAT_THREAD.fetch_add(name.starts_with(b"heartbeat\0").into(), SeqCst);
}

// SAFETY: the system's allocator does the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_call();
        // SAFETY: the caller's contract is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_call();
        // SAFETY: the caller's contract is the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[test]
fn a_late_loop_is_spoken_for_without_the_allocator_and_only_with_the_secret() {
    let (listener, mut poll) = (TcpListener::bind("127.0.0.1:0").unwrap(), Poll::new().unwrap());
    // It never accepts, like a watcher that stands still itself.
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let watchers = [&mute, &listener].map(|it| it.local_addr().unwrap().to_string());
    let mut links = Links::new(poll.registry(), 0..100, 1, Some(listener), b"secret").unwrap();
    let heartbeats = [(2, &b"another secret"[..]), (3, b"secret")].map(|(me, secret)| {
        let mut heartbeat = Heartbeat::start(secret).unwrap();
        heartbeat.follow(me, watchers.iter().map(String::as_str), Duration::from_millis(800));
        heartbeat
    });
    let (began, mut heard, mut at_start) = (Instant::now(), Vec::new(), None);
    while heard.len() < 5 {
        assert!(began.elapsed() < Duration::from_secs(60), "only {heard:?} were heard");
        // The loop's turns are far apart, but it is never taken to be stuck.
        heartbeats.iter().for_each(|it| it.note_turn(Instant::now()));
        let (turned_at, mut events) = (Instant::now(), Events::with_capacity(16));
        while heard.len() < 5 && turned_at.elapsed() < Duration::from_secs(2) {
            poll.poll(&mut events, Some(Duration::from_millis(50))).unwrap();
            for event in &events {
                links.handle_event(event, Instant::now(), &mut |event| match event {
                    LinkEvent::Heard(peer) => heard.push(peer),
                    other => panic!("{other:?}"),
                });
            }
            // Starting a thread allocates.
            at_start = at_start.or((heard.len() >= 2).then(|| CALLS_OF_HEARTBEAT_THREAD.load(SeqCst)));
        }
    }
    assert!(heard.iter().all(|peer| *peer == 3), "{heard:?}");
    assert_eq!(at_start, Some(CALLS_OF_HEARTBEAT_THREAD.load(SeqCst)));
}
