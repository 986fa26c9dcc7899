//! Making a rank's process, and asking the spawner to start it.

use holdfast_files::wire::supervisor::{PIPE_FOR_STDERR, PIPE_FOR_STDOUT};
use holdfast_protocol::io::host::Start;
use holdfast_protocol::{Lane, Offset, Rank, Stream};
use holdfast_shm::{Arena, Cursor, Mail, Port, ProcessSlotId, Ticket};
use mio::Interest;
use mio::unix::SourceFd;
use rustix::fs::{MemfdFlags, OFlags, memfd_create};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use super::Job;
use super::process::{Channel, Process, ProcessToken, State};
use super::processes::AGENTS_LANES;
use crate::log::Log;
use crate::runnable::Runnable;
use crate::spawner::{Replay, Spawn};

const OTHER_VERSION: &str = "the job is from another version of Holdfast";
const SEALABLE: MemfdFlags = MemfdFlags::CLOEXEC.union(MemfdFlags::ALLOW_SEALING);

/// Tells a process where the logs end that it writes itself.
fn post_logs(arena: &Arena, process: &mut Process, logs: &[(Stream, Log)]) {
    for (stream, log) in logs.iter().filter(|(stream, _)| !AGENTS_LANES.contains(&stream.lane)) {
        process.post(arena, &Mail::Log(Port { peer: stream.to.0, lane: stream.lane }, log.tail));
    }
}

/// Gives the head of a tape for [`Ticket::stops_at`].
fn post_stops(arena: &Arena, stops_at: &[(Stream, Offset)]) -> Cursor {
    let ends = stops_at.iter().map(|(stream, end)| (Port { peer: stream.to.0, lane: stream.lane }, *end));
    let mut tape = Channel::new(arena);
    tape.cursor.post(arena, &Vec::from_iter(ends));
    tape.head
}

fn file_of(ticket: &Ticket) -> io::Result<OwnedFd> {
    let file = memfd_create("holdfast-ticket", MemfdFlags::CLOEXEC)?;
    rustix::io::write(&file, &ticket.encode())?;
    Ok(file)
}

impl Job {
    pub(super) fn watch(&self, rank: Rank, descriptor: &OwnedFd) -> io::Result<()> {
        let token = ProcessToken { job: self.id, rank }.token();
        self.services.registry.register(&mut SourceFd(&descriptor.as_raw_fd()), token, Interest::READABLE)
    }

    fn take_process_slot(&mut self, arena: &Arena, start: &Start) -> io::Result<ProcessSlotId> {
        if self.free_process_slots.is_empty() && self.process_slots < Arena::PROCESS_SLOTS {
            self.process_slots += 1;
            self.free_process_slots.push(ProcessSlotId(self.process_slots));
        }
        let process_slot =
            self.free_process_slots.pop().ok_or_else(|| io::Error::other("too many ranks on one machine"))?;
        arena.process_slot(process_slot).reset(start.replays);
        arena.process_slot(process_slot).epoch.store(start.epoch.0, SeqCst);
        self.prepare_comparisons(start.rank, process_slot, start.replays);
        Ok(process_slot)
    }

    fn ticket(&self, start: &Start, process: &Process, runnable: &Runnable) -> Ticket {
        Ticket {
            rank: start.rank.0,
            size: self.size,
            process_slot: process.process_slot,
            mail: process.mail.head,
            notes: process.notes.head,
            journal: self.protected.then_some(process.journal),
            replay: process.replay,
            replay_at: start.manifest.journal,
            polled: start.polled,
            launched: runnable.program.launched,
            is_moved: start.is_moved,
            stops_at: process.stops_at,
            scratch: process.scratch.clone(),
            staged: runnable.folder.clone(),
            libraries: runnable.installation.libraries.clone(),
        }
    }

    pub(super) fn try_start(&mut self, start: &Start) -> io::Result<()> {
        let runnable = self.runnable.clone().ok_or_else(|| io::Error::other(OTHER_VERSION))?;
        let (arena, rank, serial) = (self.make_arena()?, start.rank, self.services.serial());
        let mut fetch = self.fetches.remove(&rank).unwrap_or_default();
        let (mapping, (image, logs)) = (fetch.mapping.take(), fetch.into_parts());
        let (sockets_channel, sockets) = UnixDatagram::pair()?;
        let mut process = Process {
            state: if start.manifest.exited { State::Exited(None) } else { State::Spawning(serial) },
            asker: None,
            is_killed: Default::default(),
            early_stop: None,
            serial,
            process_slot: self.take_process_slot(&arena, start)?,
            mail: Channel::new(&arena),
            notes: Channel::new(&arena),
            journal: Cursor::new_tape(&arena, 0),
            journal_end: start.manifest.journal + start.replay.len() as u64,
            determinants: start.polled,
            replay: Cursor::new_tape(&arena, 0),
            stops_at: start.stops_at.map(|stops_at| post_stops(&arena, stops_at)),
            connections: Default::default(),
            sockets_channel: sockets_channel.into(),
            sockets_are_watched: false,
            pipes: Vec::new(),
            has_output: false,
            has_printed: false,
            waited_at: Instant::now(),
            last_words: Vec::new(),
            // Fresh pages are dear, so the image that it is restored from becomes its buffer.
            snapshot: (Arc::new(image.map_or_else(|| memfd_create("holdfast-snapshot", SEALABLE), Ok)?.into()), 0),
            mapping,
            image: start.manifest.image,
            scratch: self.services.scratch.join(serial.to_string()),
            pid: None,
            usual_niceness: None,
            runs_to_snapshot: false,
            stopped_at: Default::default(),
            size: Default::default(),
            finalized: false,
            abort: None,
            replay_stop: None,
            own_abort: None,
            unfit: None,
            own_signal: None,
            call_sites: Default::default(),
            snapshot_wait: Default::default(),
            signal_stamps: Default::default(),
        };
        post_logs(&arena, &mut process, &logs);
        if !start.manifest.exited {
            self.spawn(start, &mut process, runnable, sockets)?;
        }
        self.logs.extend(logs);
        self.processes.insert(rank, process);
        Ok(())
    }

    /// `sockets` is the rank's end of the channel for its direct connections.
    fn spawn(
        &mut self,
        start: &Start,
        process: &mut Process,
        runnable: Arc<Runnable>,
        sockets: UnixDatagram,
    ) -> io::Result<()> {
        let (arena, rank, serial) = (self.make_arena()?, start.rank, process.serial);
        let ticket = self.ticket(start, process, &runnable);
        let ([memory, spill, doorbell], snapshot) = (arena.descriptors_for_rank(), process.snapshot.0.try_clone()?);
        let inherited = [file_of(&ticket)?, memory?, spill?, doorbell?, snapshot.into(), sockets.into()];
        let [stdout, stderr] = [Lane::Stdout, Lane::Stderr].map(|lane| self.open_pipe(rank, process, lane));
        self.services.spawner.spawn(Spawn {
            job: self.id,
            serial,
            rank: rank.0,
            size: self.size,
            records: self.services.spawner.local_pool.clone().unwrap_or_else(|| runnable.launchers_records()),
            runnable,
            process_slot: process.process_slot,
            scratch: ticket.scratch,
            inherited,
            output: [stdout?, stderr?],
            replays: start.replays,
            restored: start.manifest.image.is_some(),
            is_durable: self.protected && self.services.spawner.local_pool.is_none(),
            is_protected: self.protected,
            is_killed: process.is_killed.clone(),
            has_named_pool: self.services.spawner.local_pool.is_none(),
            replay: Replay { arena, tape: process.replay, journal: start.replay.clone() },
        });
        self.spawning += 1;
        Ok(())
    }

    /// Returns the end that the rank writes to.
    fn open_pipe(&self, rank: Rank, process: &mut Process, lane: Lane) -> io::Result<OwnedFd> {
        let (reader, writer) = rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC)?;
        rustix::fs::fcntl_setfl(&reader, OFlags::NONBLOCK)?;
        rustix::fs::fchmod(&writer, if lane == Lane::Stderr { PIPE_FOR_STDERR } else { PIPE_FOR_STDOUT }).ok();
        self.watch(rank, &reader)?;
        process.pipes.push((lane, reader));
        Ok(writer)
    }
}
