//! A real S3-compatible server on a host of its own, with faults from outside.

use std::fs::{self, File};
use std::path::PathBuf;

use crate::host::{Host, Running};
use crate::site::Site;
use crate::{network, programs, wait};

/// No pool of a test has so many machines.
const HOST: usize = 400;
const PORT: u16 = 9000;

/// The one bucket, and the one access key with its secret.
pub const BUCKET: &str = "models";
#[expect(missing_docs, reason = "see above")]
pub const KEY: (&str, &str) = ("holdfast", "only-for-this-test");

/// rclone's server. It checks signatures, and keeps each object as a file.
pub struct ObjectStore {
    server: Option<Running>,
    /// Where it runs.
    pub host: Host,
    root: PathBuf,
    log: PathBuf,
    tls: Vec<String>,
}

impl ObjectStore {
    /// Starts one, and gives the site's commands its address and key. Agents get neither.
    pub fn open(site: &mut Site, cores: &[usize]) -> ObjectStore {
        let (root, log) = (site.path("objects"), site.path("logs/object-store"));
        fs::create_dir_all(root.join(BUCKET)).expect("the folder is ours");
        site.desk_environment.extend([
            ("AWS_ENDPOINT_URL", format!("http://{}:{PORT}", network::address(HOST))),
            ("AWS_ACCESS_KEY_ID", KEY.0.into()),
            ("AWS_SECRET_ACCESS_KEY", KEY.1.into()),
        ]);
        let mut store = ObjectStore { server: None, host: site.boot(HOST, cores), root, log, tls: Vec::new() };
        store.start();
        store
    }

    /// From now on it speaks only TLS, and the site's commands know that. Returns the file with its self-signed certificate.
    pub fn turn_to_tls(&mut self, site: &mut Site) -> String {
        let address = network::address(HOST).to_string();
        site.desk_environment.insert("AWS_ENDPOINT_URL", format!("https://{address}:{PORT}"));
        let made = rcgen::generate_simple_self_signed([address]).expect("an address is a valid name");
        let [certificate, key] = ["store.crt", "store.key"].map(|name| site.path(name).display().to_string());
        fs::write(&certificate, made.cert.pem()).expect("the folder is ours");
        fs::write(&key, made.signing_key.serialize_pem()).expect("the folder is ours");
        self.tls = vec![format!("--cert={certificate}"), format!("--key={key}")];
        self.kill();
        self.start();
        certificate
    }

    /// Starts the server, with the objects that it had.
    pub fn start(&mut self) {
        let rclone = programs::repository().join("build/python/bin/rclone");
        assert!(rclone.exists(), "there is no {}; run `make build/python/ready`", rclone.display());
        let mut command = self.host.command(&self.root, rclone);
        command.args(["serve", "s3", "--config=", "--etag-hash=", "."]).args(&self.tls);
        command.arg(format!("--addr=0.0.0.0:{PORT}")).arg(format!("--auth-key={},{}", KEY.0, KEY.1));
        command.stderr(File::create(&self.log).expect("the folder is ours"));
        self.server = Some(Running::spawn(&mut command));
        wait::until("the object store to listen", || {
            fs::read_to_string(&self.log).is_ok_and(|log| log.contains("Starting s3 server"))
        });
    }

    /// Kills the server in whatever it is doing. Connections are refused until it is started again.
    pub fn kill(&mut self) {
        self.host.processes().iter().for_each(|process| process.signal(crate::process::Signal::KILL));
        self.server = None;
        wait::until("the object store to end", || self.host.processes().is_empty());
    }

    /// From now on it takes and sends only so many KiB a second. [`Host::drop_nothing`] ends that.
    pub fn slow_down(&self, rate: u32) {
        for hook in ["input", "output"] {
            let chain =
                format!("add table ip slow; add chain ip slow {hook} {{ type filter hook {hook} priority 0; }}");
            let rule = format!("add rule ip slow {hook} limit rate over {rate} kbytes/second drop");
            self.host.script(&format!("nft '{chain}; {rule}'"));
        }
    }

    /// The file or folder behind a key of the bucket. The server sees a change to it when it is next started.
    pub fn path(&self, key: &str) -> PathBuf {
        self.root.join(BUCKET).join(key)
    }
}
