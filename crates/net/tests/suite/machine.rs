//! A blob store with a port and a folder of its own.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use holdfast_net::{BlobStore, Origin, Place, PullError, Pulled, Source};
use holdfast_protocol::types::priority::Priority;
use rustix::fs::MemfdFlags;
use tempfile::TempDir;

use super::node::{Node, Running};
use super::proxy::Proxy;
use super::{PATIENCE, SECRET};

pub struct Machine {
    pub blob_store: Arc<BlobStore>,
    pub pulled: mpsc::Receiver<Pulled>,
    pub port: Running,
    pub folder: TempDir,
}

impl Machine {
    pub fn new() -> Self {
        Self::in_folder(tempfile::tempdir().unwrap())
    }

    pub fn in_folder(folder: TempDir) -> Self {
        let (sender, pulled) = mpsc::channel();
        let blob_store =
            Arc::new(BlobStore::open(folder.path(), SECRET, move |pulled| drop(sender.send(pulled))).unwrap());
        let server = blob_store.clone();
        let port = Node::listening(1).run(move |node| node.bulk.drain(..).for_each(|stream| server.serve(stream)));
        Self { blob_store, pulled, port, folder }
    }

    pub fn origin(&self) -> Origin {
        Origin::Address(self.port.address.clone())
    }

    pub fn behind_proxy(&self) -> (Proxy, Origin) {
        let proxy = Proxy::to(&self.port.address);
        let origin = Origin::Address(proxy.address.clone());
        (proxy, origin)
    }

    /// Publishes from a memfd that is longer than the parcel, as a reused buffer is.
    pub fn publish(&self, name: &str, bytes: &[u8]) -> File {
        let mut file = File::from(rustix::fs::memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
        file.write_all(&[bytes, b"left over"].concat()).unwrap();
        self.blob_store
            .publish(name, Source::File { file: file.try_clone().unwrap().into(), length: bytes.len() as u64 });
        file
    }

    pub fn store(&self, name: &str, bytes: &[u8]) {
        self.publish(name, bytes);
        self.pull(name, Origin::Local, Place::Disk).unwrap();
        self.blob_store.withdraw(name);
    }

    pub fn next(&self) -> Pulled {
        self.pulled.recv_timeout(PATIENCE).unwrap()
    }

    /// The parcel's bytes, or none if it went to disk.
    pub fn pull(&self, name: &str, from: Origin, into: Place) -> Result<Vec<u8>, PullError> {
        self.blob_store.pull(name, from, into, Priority::Generation);
        let pulled = self.next();
        assert_eq!((pulled.name.as_str(), pulled.into), (name, into));
        let delivery = pulled.result?;
        let mut bytes = Vec::new();
        if let Some(file) = delivery.file {
            File::from(file).take(delivery.length).read_to_end(&mut bytes).unwrap();
        }
        Ok(bytes)
    }

    /// Stores `bytes`, which `owner` publishes, checks them, and says how many crossed the network.
    pub fn replicate(&self, name: &str, bytes: &[u8], owner: &Machine, from: Origin) -> usize {
        owner.publish(name, bytes);
        self.blob_store.pull(name, from, Place::Disk, Priority::Generation);
        let received = self.next().result.unwrap().received;
        assert!(self.pull(name, Origin::Local, Place::Memory).unwrap() == bytes);
        received as usize
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn files(&self) -> usize {
        fs::read_dir(self.folder.path()).unwrap().count()
    }
}
