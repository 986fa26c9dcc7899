//! One-shot requests, and what strangers can do to the port.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use holdfast_net::{AskError, ask};

use super::node::{Node, Running, dead_address};
use super::proxy::Proxy;
use super::{PATIENCE, SECRET, noise};

/// Answers each request with its bytes reversed, unless it is "ignore".
fn mirror(secret: &[u8]) -> Running {
    Node::new(1, Some(TcpListener::bind("127.0.0.1:0").unwrap()), secret).run(|node| {
        assert!(node.frames.is_empty() && node.heard.is_empty() && node.bulk.is_empty());
        for (id, request) in node.requests.drain(..).filter(|(_, request)| request != "ignore") {
            node.links.reply(id, request.iter().rev().copied().collect::<Vec<_>>());
        }
    })
}

/// Reads until the other end closes or resets the connection.
fn assert_dropped(mut stream: TcpStream) {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let error = stream.read_to_end(&mut Vec::new()).err();
    assert!(error.is_none_or(|error| error.kind() == std::io::ErrorKind::ConnectionReset));
}

#[test]
fn requests_of_any_size_are_answered() {
    let agent = mirror(SECRET);
    for length in [0, 1, 70_000, 9 << 20] {
        let request = noise(4, length);
        let reply = ask(&agent.address, SECRET, &request, PATIENCE).unwrap();
        assert!(reply.iter().eq(request.iter().rev()));
    }
}

#[test]
fn requests_and_replies_are_legible_on_the_wire_only_without_a_secret() {
    let agent = mirror(SECRET);
    let proxy = Proxy::to(&agent.address);
    ask(&proxy.address, SECRET, b"confidential", PATIENCE).unwrap();
    assert_eq!([proxy.saw("confidential"), proxy.saw("laitnedifnoc")], [SECRET.is_empty(); 2]);
}

#[test]
fn each_way_that_asking_fails_has_its_own_error() {
    let agent = mirror(SECRET);
    let failure = |address: &str, secret: &[u8]| ask(address, secret, b"status", PATIENCE).unwrap_err();
    assert!(matches!(failure(&dead_address(), SECRET), AskError::Unreachable(_)));
    assert!(matches!(failure("no port", SECRET), AskError::Unreachable(_)));
    assert!(matches!(failure(&agent.address, b"guess"), AskError::WrongSecret));
    assert!(matches!(failure(&mirror(b"guarded").address, b""), AskError::WrongSecret));

    let proxy = Proxy::to(&agent.address);
    proxy.faults().flip_at = Some(0);
    assert!(matches!(failure(&proxy.address, SECRET), AskError::NotHoldfast));
    proxy.faults().flip_at = Some(9);
    assert!(matches!(failure(&proxy.address, SECRET), AskError::WrongVersion { ours, theirs } if theirs == ours ^ 256));

    let soon = Duration::from_secs(2);
    assert!(matches!(ask(&agent.address, SECRET, b"ignore", soon), Err(AskError::NoReply(_))));
    proxy.partition();
    assert!(matches!(ask(&proxy.address, SECRET, b"status", soon), Err(AskError::Unreachable(_))));
}

#[test]
fn garbage_is_dropped_and_changes_nothing() {
    let agent = mirror(SECRET);
    for seed in 0..200 {
        let mut stream = TcpStream::connect(&agent.address).unwrap();
        let mut greeting = [0; 28];
        stream.read_exact(&mut greeting).unwrap();
        // Half start well, by echoing the agent's own greeting.
        let garbage = [&greeting[..seed % 2 * 28], &noise(seed as u64, 100 + seed * seed * 20)].concat();
        let _ = stream.write_all(&garbage);
        assert_dropped(stream);
    }
    assert_eq!(ask(&agent.address, SECRET, b"ab", PATIENCE).unwrap(), b"ba");
}

#[test]
fn more_silent_strangers_than_tokens_keep_nobody_out_and_are_all_dropped() {
    let agent = mirror(SECRET);
    let mut strangers: Vec<_> = (0..300).map(|_| TcpStream::connect(&agent.address).unwrap()).collect();
    strangers.last_mut().unwrap().write_all(b"HOLD").unwrap();
    assert_eq!(ask(&agent.address, SECRET, b"ab", Duration::from_secs(5)).unwrap(), b"ba");
    strangers.into_iter().for_each(assert_dropped);
}
