use std::net::TcpListener;
use std::time::{Duration, Instant};

use holdfast_net::FRAME_MAX;

use super::node::{Node, dead_address, drive};
use super::proxy::Proxy;
use super::{SECRET, noise};

/// Two nodes that each dial the other through a proxy.
fn proxied_pair() -> (Node, Node, [Proxy; 2]) {
    let (mut a, mut b) = (Node::listening(1), Node::listening(2));
    let proxies = [Proxy::to(&b.address), Proxy::to(&a.address)];
    a.links.set_address(2, &proxies[0].address);
    b.links.set_address(1, &proxies[1].address);
    (a, b, proxies)
}

/// The frame with this number from this sender: of any size from nothing to several segments.
fn frame(sender: u64, number: usize) -> Vec<u8> {
    let seed = sender << 32 | number as u64;
    let mut random = fastrand::Rng::with_seed(seed);
    let limit = [4, 100, 2_000, 10_000, 100_000][random.usize(..5)];
    noise(seed, if number % 500 == 499 { 2_500_000 } else { random.usize(..limit) })
}

/// Sends `count` frames each way while `meddle` is called on every turn, and checks what arrives.
fn exchange(a: &mut Node, b: &mut Node, count: usize, mut meddle: impl FnMut(usize)) {
    let mut sent = [0; 2];
    drive(a, b, |a, b| {
        meddle(a.frames.len() + b.frames.len());
        let (a_id, b_id) = (a.id, b.id);
        for ((node, peer), sent) in [(&mut *a, b_id), (&mut *b, a_id)].into_iter().zip(&mut sent) {
            for _ in 0..5 {
                if *sent < count && node.links.backlog(peer) < 1 << 20 {
                    node.links.send(peer, frame(node.id, *sent));
                    *sent += 1;
                }
            }
        }
        sent == [count; 2] && a.links.backlog(b_id) + b.links.backlog(a_id) == 0
    });
    for (receiver, sender) in [(&*a, b.id), (&*b, a.id)] {
        assert_eq!(receiver.frames.len(), count);
        for (number, (from, bytes)) in receiver.frames.iter().enumerate() {
            assert!(*from == sender && *bytes == frame(sender, number), "frame {number} from {sender} is wrong");
        }
    }
}

/// Sends one frame and waits until it is acknowledged.
fn deliver(from: &mut Node, to: &mut Node, text: &'static str) {
    from.links.send(to.id, text);
    drive(from, to, |from, to| from.links.backlog(to.id) == 0);
    assert_eq!(to.frames.pop(), Some((from.id, text.into())));
}

#[test]
fn frames_arrive_once_and_in_order_and_idle_links_need_no_ticks() {
    let (mut a, mut b, _proxies) = proxied_pair();
    exchange(&mut a, &mut b, 2000, |_| {});
    drive(&mut a, &mut b, |a, b| a.links.deadline().is_none() && b.links.deadline().is_none());
    assert!(a.refused.is_empty() && b.refused.is_empty());
}

#[test]
fn neither_end_wakes_soon_for_an_answer_which_is_acknowledged_in_the_end() {
    let (mut a, mut b, _proxies) = proxied_pair();
    deliver(&mut a, &mut b, "ping");
    drive(&mut a, &mut b, |a, b| a.links.deadline().is_none() && b.links.deadline().is_none());
    let answered = Instant::now();
    b.links.send_answer(1, b"pong", Default::default());
    drive(&mut a, &mut b, |a, _| !a.frames.is_empty());
    for node in [&a, &b] {
        assert!(node.links.deadline().is_none_or(|due| due > answered + Duration::from_secs(3)));
    }
    a.links.deadline().into_iter().for_each(|due| a.links.tick(due));
    drive(&mut a, &mut b, |_, b| b.links.backlog(1) == 0);
}

#[test]
fn a_frame_behind_an_answer_has_both_acknowledged_promptly() {
    let (mut a, mut b, _proxies) = proxied_pair();
    deliver(&mut a, &mut b, "ping");
    drive(&mut a, &mut b, |a, b| a.links.deadline().is_none() && b.links.deadline().is_none());
    b.links.send_answer(1, b"pong", Default::default());
    drive(&mut a, &mut b, |a, _| a.frames.len() == 1);
    b.links.send(1, "more");
    drive(&mut a, &mut b, |a, _| a.frames.len() == 2);
    a.links.tick(Instant::now() + Duration::from_millis(200));
    assert!(a.links.deadline().is_none(), "it still owes an acknowledgement");
    assert!(b.links.deadline().is_none_or(|due| due <= Instant::now() + Duration::from_secs(1)));
}

#[test]
fn an_answer_survives_a_silent_break_though_no_question_follows() {
    let (mut a, mut b, [proxy, _back]) = proxied_pair();
    deliver(&mut a, &mut b, "ping");
    proxy.silence_existing();
    b.links.send_answer(1, b"pong", Default::default());
    b.links.flush();
    b.links.tick(Instant::now() + Duration::from_secs(7));
    drive(&mut a, &mut b, |a, _| a.frames == [(2, "pong".into())]);
}

#[test]
fn frames_survive_connections_that_are_cut_at_any_byte() {
    let (mut a, mut b, proxies) = proxied_pair();
    proxies.iter().for_each(|proxy| proxy.faults().cut_within = Some(1 << 20));
    exchange(&mut a, &mut b, 1500, |_| {});
    assert!(proxies.iter().map(|proxy| proxy.faults().connections).sum::<usize>() > 50);
    assert!(a.refused.is_empty() && b.refused.is_empty());
}

#[test]
fn frames_survive_connections_that_fall_silent_in_one_direction_or_both() {
    let (mut a, mut b, proxies) = proxied_pair();
    let mut faults = vec![(2400, 0..2), (1600, 1..2), (800, 0..1)];
    exchange(&mut a, &mut b, 1500, |delivered| {
        if let Some((_, directions)) = faults.pop_if(|(after, _)| delivered >= *after) {
            for mut faults in proxies.iter().map(Proxy::faults) {
                let connections = faults.connections;
                faults.mute_below[directions.clone()].fill(connections);
            }
        }
    });
    assert!(faults.is_empty());
}

#[test]
fn a_healed_partition_resumes_within_two_seconds() {
    let (mut a, mut b, [proxy, _]) = proxied_pair();
    deliver(&mut a, &mut b, "before");
    proxy.partition();
    a.heard.clear();
    a.links.send(2, "during");
    drive(&mut a, &mut b, |_, _| proxy.faults().connections > 8);
    assert!(a.heard.is_empty() && a.refused.is_empty() && b.frames.is_empty());
    proxy.silence_existing();
    let healed = Instant::now();
    drive(&mut a, &mut b, |_, b| !b.frames.is_empty());
    assert!(healed.elapsed() < Duration::from_secs(2), "it took {:?}", healed.elapsed());
    assert_eq!(b.frames, [(1, "during".into())]);
}

#[test]
fn a_slow_connection_is_kept_and_heard_while_one_frame_crawls_over_it() {
    let (mut a, mut b, [proxy, back]) = proxied_pair();
    proxy.faults().throttle = Some((Duration::from_millis(100), 1000));
    let frame = noise(1, 40_000);
    a.links.send(2, frame.clone());
    drive(&mut a, &mut b, |_, b| !b.frames.is_empty());
    assert_eq!(b.frames, [(1, frame.into())]);
    assert_eq!(proxy.faults().connections + back.faults().connections, 1);
    assert!(a.heard.len() > 5 && b.heard.len() > 20);
}

#[test]
fn handshakes_over_a_path_that_drops_large_packets_do_not_count_as_hearing() {
    let (mut a, mut b, [proxy, _]) = proxied_pair();
    proxy.faults().mtu = Some(1400);
    a.links.send(2, noise(1, 4_000));
    drive(&mut a, &mut b, |_, _| proxy.faults().oversized >= 2);
    (a.heard, b.heard) = Default::default();
    drive(&mut a, &mut b, |_, _| proxy.faults().oversized >= 3);
    assert!(a.heard.is_empty() && b.heard.is_empty());
    proxy.faults().mtu = None;
    drive(&mut a, &mut b, |a, b| !a.heard.is_empty() && !b.heard.is_empty() && !b.frames.is_empty());
}

#[test]
fn a_path_slower_than_the_redials_still_connects() {
    let (mut a, mut b, [proxy, _]) = proxied_pair();
    proxy.faults().throttle = Some((Duration::from_millis(800), 1000));
    deliver(&mut a, &mut b, "far away");
}

#[test]
fn simultaneous_dials_end_in_one_connection_whatever_their_interleaving() {
    for seed in 0..100 {
        let (mut a, mut b) = (Node::listening(1), Node::listening(2));
        a.links.set_address(2, &b.address);
        b.links.set_address(1, &a.address);
        a.links.send(2, "from a");
        b.links.send(1, "from b");
        let mut random = fastrand::Rng::with_seed(seed);
        (0..12).for_each(|_| if random.bool() { a.turn() } else { b.turn() });
        drive(&mut a, &mut b, |a, b| !a.frames.is_empty() && !b.frames.is_empty());
        // With nowhere to dial, a second round can only use a connection that both ends kept.
        a.links.set_address(2, &dead_address());
        b.links.set_address(1, &dead_address());
        a.links.send(2, "again");
        drive(&mut a, &mut b, |_, b| b.frames.len() > 1);
        assert_eq!(a.frames, [(2, "from b".into())]);
        assert_eq!(b.frames, [(1, "from a".into()), (1, "again".into())]);
    }
}

#[test]
fn the_largest_frame_arrives_and_small_ones_come_back_meanwhile() {
    let (mut a, mut b, _proxies) = proxied_pair();
    deliver(&mut a, &mut b, "connected");
    let frame = noise(2, FRAME_MAX);
    a.links.send(2, frame.clone());
    b.links.send(1, "small");
    drive(&mut a, &mut b, |a, _| !a.frames.is_empty());
    assert!(b.frames.is_empty());
    drive(&mut a, &mut b, |_, b| !b.frames.is_empty());
    assert!(b.frames[0].1 == frame);
}

#[test]
fn a_wrong_id_a_wrong_secret_and_a_closed_port_are_refusals_and_get_nothing() {
    let other_pool = Node::new(2, Some(TcpListener::bind("127.0.0.1:0").unwrap()), b"another pool");
    for mut stranger in [Node::listening(3), other_pool] {
        let mut a = Node::listening(1);
        a.links.set_address(2, &stranger.address);
        a.links.send(2, "private");
        drive(&mut a, &mut stranger, |a, _| a.refused == [2, 2]);
        assert!(stranger.frames.is_empty() && stranger.heard.is_empty() && a.heard.is_empty());

        a.links.set_address(4, &dead_address());
        a.links.send(4, "anyone?");
        drive(&mut a, &mut stranger, |a, _| a.refused.contains(&4));

        let mut b = Node::listening(2);
        a.links.set_address(2, &b.address.replace("127.0.0.1", "localhost"));
        drive(&mut a, &mut b, |_, b| b.frames == [(1, "private".into())]);
    }
}

#[test]
fn a_node_without_a_listener_stays_reachable_though_it_sends_nothing() {
    let (mut client, mut agent) = (Node::new(9, None, SECRET), Node::listening(1));
    let proxy = Proxy::to(&agent.address);
    agent.links.send(9, "queued before it dialled");
    client.links.set_address(1, &proxy.address);
    deliver(&mut client, &mut agent, "hello");
    assert_eq!(client.frames, [(1, "queued before it dialled".into())]);
    proxy.silence_existing();
    deliver(&mut agent, &mut client, "after a silent break");
}

#[test]
fn after_one_end_forgets_in_the_middle_of_frames_only_whole_frames_arrive() {
    let (mut a, mut b, [proxy, _]) = proxied_pair();
    deliver(&mut a, &mut b, "connected");
    proxy.faults().throttle = Some((Duration::from_millis(5), 10_000));
    let large = noise(3, 1 << 20);
    a.links.send(2, large.clone());
    b.links.send(1, large.clone());
    // The backlogs would not tell: acknowledgements queue behind the frames.
    drive(&mut a, &mut b, |_, _| proxy.faults().forwarded > 400_000);
    assert!(a.frames.is_empty() && b.frames.is_empty(), "the frames must still be on their way");
    b.links.forget(1);
    assert_eq!(b.links.backlog(1), 0);
    deliver(&mut b, &mut a, "afresh");
    deliver(&mut a, &mut b, "onward");
    assert!(a.frames.is_empty() && b.frames == [(1, large.into())]);
}

#[test]
fn a_new_identity_neither_sends_nor_takes_the_old_ones_frames() {
    let (mut a, mut b, _proxies) = proxied_pair();
    deliver(&mut a, &mut b, "to the old");
    b.links.send(1, "from the old");
    b.links.set_identity(5);
    b.id = 5;
    a.links.send(2, "too late");
    drive(&mut a, &mut b, |a, _| a.refused.contains(&2));
    deliver(&mut b, &mut a, "from the new");
    assert!(a.frames.is_empty() && b.frames.is_empty());
}

#[test]
fn frames_are_legible_on_the_wire_only_without_a_secret() {
    let (mut a, mut b, [proxy, _]) = proxied_pair();
    deliver(&mut a, &mut b, "confidential");
    deliver(&mut b, &mut a, "and private");
    assert_eq!([proxy.saw("confidential"), proxy.saw("and private")], [SECRET.is_empty(); 2]);
}

#[test]
fn an_idle_connection_is_closed_and_the_frames_go_on_over_the_next() {
    let (mut a, mut b, _proxies) = proxied_pair();
    exchange(&mut a, &mut b, 20, |_| {});
    a.links.tick(Instant::now() + Duration::from_secs(60));
    assert!(!a.links.is_connected(2));
    drive(&mut a, &mut b, |_, b| !b.links.is_connected(1));
    b.links.send(1, frame(2, 20));
    drive(&mut a, &mut b, |a, _| a.frames.len() > 20);
    assert!(a.frames.len() == 21 && a.frames[20].1 == frame(2, 20));
}

#[test]
fn a_peer_that_stands_still_is_not_deaf_while_its_kernel_delays_an_acknowledgement() {
    let (mut a, mut b) = (Node::listening(1), Node::listening(2));
    a.links.set_address(2, &b.address);
    for _ in 0..3 {
        // A kernel delays its acknowledgements when answers have lately been prompt.
        for _ in 0..30 {
            a.links.send(2, "ping");
            drive(&mut a, &mut b, |_, b| b.frames.pop().is_some());
            b.links.send(1, "pong");
            drive(&mut a, &mut b, |a, _| a.frames.pop().is_some());
        }
        std::thread::sleep(Duration::from_millis(150));
        a.links.send(2, "anybody there?");
        let sent = Instant::now();
        a.links.flush();
        assert!(!a.links.is_deaf(2) || sent.elapsed() > Duration::from_millis(80));
        drive(&mut a, &mut b, |_, b| b.frames.pop().is_some());
    }
}

#[test]
fn a_peer_that_is_asked_to_acknowledges_a_little_without_waiting_for_its_timer() {
    let (mut a, mut b, _proxies) = proxied_pair();
    // Neither has a tick again during the test.
    [&mut a, &mut b].into_iter().for_each(|node| node.links.tick(Instant::now() + Duration::from_secs(3_600)));
    a.links.send(b.id, "a little");
    assert_eq!(a.links.unsent(b.id), a.links.backlog(b.id));
    drive(&mut a, &mut b, |_, b| b.frames.len() == 1);
    assert!(a.links.unsent(b.id) == 0 && a.links.backlog(b.id) > 0);
    a.links.ask_for_acknowledgement(b.id);
    drive(&mut a, &mut b, |a, b| a.links.backlog(b.id) == 0);
}
