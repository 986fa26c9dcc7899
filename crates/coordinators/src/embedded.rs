//! The store of a local pool: a vector in the launcher, behind a Unix socket.
//!
//! A seat sends the first index that it lacks, and then entries to append. The store answers with the log's
//! length, and then with every entry from that index on. An entry is a 32-bit length and its bytes.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{oneshot, watch};

use crate::batch::ENTRY_BYTES_MAX;
use crate::worker::Worker;

const RETRY: Duration = Duration::from_millis(50);

type Log = watch::Sender<Vec<Arc<[u8]>>>;

/// Serves a cluster log from memory until it is dropped.
pub struct EmbeddedStore {
    socket: PathBuf,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl EmbeddedStore {
    /// Listens at `socket`, which only this user can open, and serves on a thread of its own.
    pub fn serve(socket: impl AsRef<Path>) -> io::Result<EmbeddedStore> {
        let socket = socket.as_ref().to_owned();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _context = runtime.enter();
            UnixListener::bind(&socket)?
        };
        fs::set_permissions(&socket, Permissions::from_mode(0o600))?;
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("store".into()).spawn(move || {
            runtime.spawn(accept(listener));
            let _ = runtime.block_on(stopped);
        })?;
        Ok(EmbeddedStore { socket, running: Some((stop, thread)) })
    }
}

impl Drop for EmbeddedStore {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
        let _ = fs::remove_file(&self.socket);
    }
}

async fn accept(listener: UnixListener) {
    let log = Log::default();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(serve_seat(stream, log.clone()))),
            Err(_) => tokio::time::sleep(RETRY).await,
        }
    }
}

async fn serve_seat(mut stream: UnixStream, log: Log) -> io::Result<()> {
    let (reader, writer) = stream.split();
    let (mut reader, mut writer) = (BufReader::new(reader), BufWriter::new(writer));
    let mut next = reader.read_u64().await? as usize;
    let mut growth = log.subscribe();
    let length = growth.borrow().len();
    writer.write_u64(length as u64).await?;
    let appending = async {
        loop {
            let entry = read_entry(&mut reader).await?;
            log.send_modify(|entries| entries.push(entry.into()));
        }
    };
    let publishing = async {
        loop {
            let fresh = growth.borrow_and_update().get(next..).unwrap_or_default().to_vec();
            next += fresh.len();
            for entry in fresh {
                write_entry(&mut writer, &entry).await?;
            }
            writer.flush().await?;
            growth.changed().await.map_err(io::Error::other)?;
        }
    };
    tokio::select! {
        ended = appending => ended,
        ended = publishing => ended,
    }
}

/// Keeps a seat connected to the store at `socket`.
pub(crate) async fn follow(worker: &Worker, socket: &Path) {
    loop {
        if let Err(error) = converse(worker, socket).await {
            worker.set_serving(false);
            worker.trouble(format!("the launcher's store at {} does not answer: {error}", socket.display()));
        }
        tokio::time::sleep(RETRY).await;
    }
}

async fn converse(worker: &Worker, socket: &Path) -> io::Result<()> {
    let (reader, writer) = UnixStream::connect(socket).await?.into_split();
    let (mut reader, mut writer) = (BufReader::new(reader), BufWriter::new(writer));
    let (mut next, known) = (worker.wanted_from(), worker.known());
    writer.write_u64(next).await?;
    writer.flush().await?;
    let mut length = reader.read_u64().await?;
    if length == 0 {
        let history = worker.orders.borrow().history();
        for entry in history.iter() {
            write_entry(&mut writer, entry).await?;
        }
        length = history.len() as u64;
    }
    if length < known {
        return Err(io::Error::other(format!("it holds {length} entries of {known}")));
    }
    let reading = async {
        loop {
            worker.set_serving(next >= length);
            worker.deliver(next, &read_entry(&mut reader).await?);
            next += 1;
        }
    };
    let appending = async {
        let mut pending = Vec::new();
        loop {
            writer.flush().await?;
            worker.gather(&mut pending).await;
            for proposal in pending.drain(..) {
                write_entry(&mut writer, &proposal.entry).await?;
            }
        }
    };
    tokio::select! {
        ended = reading => ended,
        ended = appending => ended,
    }
}

async fn read_entry(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = reader.read_u32().await? as usize;
    if length > ENTRY_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut entry = vec![0; length];
    reader.read_exact(&mut entry).await?;
    Ok(entry)
}

async fn write_entry(writer: &mut (impl AsyncWrite + Unpin), entry: &[u8]) -> io::Result<()> {
    writer.write_u32(entry.len() as u32).await?;
    writer.write_all(entry).await
}
