//! What the fuzz targets call. Each function panics if the decoders crash on its input or break a property.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use mio::{Events, Poll};

use crate::channel::Channel;
use crate::handshake::{self, Author, GREETING_LEN, Greetings, Key, Kind, Note, Position};
use crate::links::wire::{Flow, Reader, Streams, Writer};
use crate::records::{OVERHEAD, needed};
use crate::{LinkEvent, Links};

/// Plays a peer that sends `input` to a listening port and hangs up. The first byte says how far it behaves first:
/// not at all, through the greeting, or through a signed hello whose fields come from the input too.
pub fn port(input: &[u8]) {
    thread_local!(static LISTENER: TcpListener = TcpListener::bind("127.0.0.1:0").unwrap());
    let Some((&[manners, kind, ref words @ ..], garbage)) = input.split_first_chunk::<10>() else { return };
    let secret: &[u8] = if manners & 4 == 0 { b"" } else { b"secret" };
    let listener = LISTENER.with(|listener| listener.try_clone().unwrap());
    let mut peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    // Closing by reset keeps millions of runs from using up the ports.
    rustix::net::sockopt::set_socket_linger(&peer, Some(Duration::ZERO)).unwrap();
    let mut poll = Poll::new().unwrap();
    let mut links = Links::new(poll.registry(), 0..16, 1, Some(listener), secret).unwrap();
    links.send(2, "waiting");
    let signed = manners & 3 >= 2;
    let mut turn = |timeout| {
        let mut events = Events::with_capacity(16);
        let _ = poll.poll(&mut events, timeout);
        for event in &events {
            links.handle_event(event, Instant::now(), &mut |event| {
                let opaque = matches!(event, LinkEvent::Heard(_) | LinkEvent::Bulk(_));
                assert!(signed && (secret.is_empty() || opaque), "a stranger caused {event:?}");
            });
        }
        links.flush();
        !events.is_empty()
    };
    while !turn(None) {}

    let mut greetings = Greetings { dialer: handshake::greeting(), acceptor: [0; GREETING_LEN] };
    peer.read_exact(&mut greetings.acceptor).unwrap();
    let mut sent = Vec::new();
    if manners & 3 >= 1 {
        sent.extend(greetings.dialer);
    }
    if signed {
        // Sign extension reaches both ends of the range.
        let [from, to, serial, session, peer_session, received, retained, _] = words.map(|byte| byte as i8 as u64);
        let position = Position { serial, session, peer_session, received, retained };
        let kind = [Kind::Link, Kind::Request, Kind::Bulk, Kind::Accepted][kind as usize % 4];
        sent.extend(Key::new(secret).seal(&greetings, Author::Dialer, Note { kind, from, to, position }));
    }
    sent.extend(&garbage[..garbage.len().min(16 << 10)]);
    peer.write_all(&sent).unwrap();
    peer.shutdown(Shutdown::Write).unwrap();
    let mut turns = 0;
    while turn(Some(Duration::ZERO)) {
        turns += 1;
        assert!(turns < 1000, "the port never comes to rest");
    }
}

/// Treats `input` as a script of sends, writes, reads and broken connections, and checks that the frames all arrive.
pub fn framing(input: &[u8]) {
    let mut pipe = Pipe::new();
    let (mut sender, mut receiver) = (Streams::default(), Streams::default());
    let (mut sent, mut received) = (Vec::new(), Vec::new());
    let mut buffer = BytesMut::new();
    for &[action, size] in input.as_chunks().0.iter().take(200) {
        match action % 8 {
            0..=2 => {
                let length = usize::from(size) << (action / 8 % 9);
                let frame: Bytes = (0..length).map(|index| (index / 3 + sent.len()) as u8).collect();
                sender.outbox.push(&[], frame.clone());
                sent.push(frame);
            }
            3 | 4 => _ = pipe.writer.write(&mut pipe.near, &mut sender).unwrap(),
            5 => {
                _ = pipe
                    .reader
                    .read(&mut pipe.far, &mut buffer, &mut receiver, &mut |frame| received.push(frame))
                    .unwrap()
            }
            6 => {
                // A short read, which can end anywhere.
                let mut bytes = vec![0; usize::from(size) + 1];
                let count = pipe.far.read(&mut bytes).unwrap_or(0);
                pipe.reader.decode(&bytes[..count], &mut receiver, &mut |frame| received.push(frame)).unwrap();
                assert!(sender.outbox.acknowledge(receiver.inbox.received()));
            }
            _ => {
                pipe = Pipe::new();
                assert!(sender.outbox.rewind(receiver.inbox.received()));
            }
        }
    }
    loop {
        let writing = pipe.writer.write(&mut pipe.near, &mut sender).unwrap();
        let reading = pipe.reader.read(&mut pipe.far, &mut buffer, &mut receiver, &mut |frame| received.push(frame));
        if (writing, reading.unwrap()) == (Flow::Done, Flow::Blocked) {
            break;
        }
    }
    assert!(sent == received, "the frames changed on the way");
}

/// Seals messages under a real session, changes the ciphertext on its way, and has it opened: by a link if the first byte is
/// even, and else as a blob store reads. Exactly the records before the first changed byte may be delivered.
pub fn records(input: &[u8]) {
    let Some((&[manner, piece], script)) = input.split_first_chunk() else { return };
    let step = |&[action, low, high, mask]: &[u8; 4]| (action % 8, usize::from(u16::from_le_bytes([low, high])), mask);
    let script = || script.as_chunks().0.iter().take(16).map(step);
    let (mut near, mut far) = secured_pair();
    let (mut sent, mut genuine) = (Vec::new(), Vec::new());
    for (_, length, mask) in script().filter(|(action, ..)| *action < 4) {
        // Zeros at the end of a record must not be taken for padding.
        let message: Vec<u8> = (sent.len()..).take(length).map(|offset| (offset % 251) as u8 & mask).collect();
        near.write_all(&message).and_then(|()| near.flush()).unwrap();
        sent.extend(message);
        assert_eq!(far.stream.read_to_end(&mut genuine).unwrap_err().kind(), ErrorKind::WouldBlock);
    }
    let record_at = |start| (start < genuine.len()).then(|| start..start + needed(&genuine[start..]).unwrap());
    let sealed: Vec<_> = std::iter::successors(record_at(0), |record| record_at(record.end)).collect();

    let mut forged = genuine.clone();
    for (action, number, mask) in script().filter(|_| !sealed.is_empty()) {
        let record = |number: usize| sealed[number % sealed.len()].clone();
        let (chosen, end) = (record(mask.into()), forged.len());
        let at = (chosen.start + number % chosen.len()).min(end);
        match action {
            4 => forged.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= mask),
            5 => forged.truncate(at),
            6 => _ = forged.drain(chosen.start.min(end)..chosen.end.min(end)),
            7 => _ = forged.splice(chosen.start.min(end)..chosen.start.min(end), genuine[record(number)].to_vec()),
            _ => {}
        }
    }
    let intact = sealed.iter().take_while(|&record| forged.get(record.clone()) == genuine.get(record.clone()));
    let expected: usize = intact.map(|record| record.len() - OVERHEAD).sum();

    let (mut opened, room) = (Vec::new(), 1 << (manner / 2 % 16));
    for arrival in forged.chunks_mut(1 + usize::from(piece).pow(2) + genuine.len() / 2000) {
        if manner % 2 == 0 {
            opened.reserve_exact(room);
            if far.decrypt(arrival, &mut opened).is_err() {
                break;
            }
        } else {
            near.stream.write_all(arrival).unwrap();
            let mut buffer = vec![0; room.max(64)];
            let error = loop {
                match far.read(&mut buffer) {
                    Ok(count) => opened.extend(&buffer[..count]),
                    Err(error) => break error,
                }
            };
            if error.kind() != ErrorKind::WouldBlock {
                break;
            }
        }
    }
    assert!(opened == sent[..expected], "{} bytes were delivered, and {expected} were intact", opened.len());
}

/// Both ends of a connection whose TLS handshake is over. Neither blocks.
fn secured_pair() -> (Channel<UnixStream>, Channel<UnixStream>) {
    let greetings = Greetings { dialer: handshake::greeting(), acceptor: handshake::greeting() };
    let (near, far) = UnixStream::pair().unwrap();
    let mut ends = [(near, Author::Dialer), (far, Author::Acceptor)].map(|(stream, me)| {
        stream.set_nonblocking(true).unwrap();
        let mut end = Channel::plain(stream);
        end.secure(&Key::new(b"secret"), &greetings, me);
        end
    });
    while ends.iter().any(Channel::is_handshaking) {
        ends.iter_mut().for_each(|end| assert_eq!(end.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock));
    }
    ends.into()
}

struct Pipe {
    writer: Writer,
    near: Channel<UnixStream>,
    far: Channel<UnixStream>,
    reader: Reader,
}

impl Pipe {
    fn new() -> Self {
        let (near, far) = UnixStream::pair().unwrap();
        // The smallest buffer makes most writes partial.
        rustix::net::sockopt::set_socket_send_buffer_size(&near, 1).unwrap();
        let [near, far] = [near, far].map(|end| end.set_nonblocking(true).map(|()| Channel::plain(end)).unwrap());
        Self { writer: Writer::default(), near, far, reader: Reader::default() }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn random_inputs_break_neither_the_port_nor_the_framing() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            // Small bytes make plausible ids and lengths.
            let limit = [2, 7, 255][random.usize(..3)];
            let input: Vec<u8> = (0..random.usize(..200)).map(|_| random.u8(..=limit)).collect();
            super::port(&input);
            super::framing(&input);
        }
    }

    #[test]
    fn no_record_is_delivered_after_one_that_was_changed_dropped_repeated_or_cut_short() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            super::records(&(0..random.usize(..40)).map(|_| random.u8(..)).collect::<Vec<_>>());
        }
    }
}
