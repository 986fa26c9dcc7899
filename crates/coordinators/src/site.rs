//! A site's own etcd, reached with the settings that `etcdctl` reads from the environment.

use std::time::Duration;
use std::{env, fs, io};

use etcd_client::{Certificate, Client, ConnectOptions, Identity, TlsOptions};

use crate::etcd_log::EtcdLog;
use crate::failure::{Failure, within};
use crate::worker::Worker;

const CONNECT_LIMIT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);

/// Serves through one member at a time, and moves to the next when it fails.
pub(crate) async fn follow(worker: &Worker, endpoints: &[String], prefix: &str) {
    // Seats start at different members, so that one silent member does not stall them all.
    let first = {
        let orders = worker.orders.borrow();
        orders.roster.iter().position(|seat| Some(seat.id) == orders.me).unwrap_or(0)
    };
    for endpoint in endpoints.iter().cycle().skip(first) {
        let failure = match within(CONNECT_LIMIT, connect(endpoint)).await {
            Ok(client) => EtcdLog::new(worker, client, prefix).serve().await,
            Err(failure) => failure,
        };
        tracing::debug!(endpoint, %failure, "left a member of the site's etcd");
        match failure {
            Failure::Behind(_) | Failure::Unwritable(_) | Failure::Uncommitted | Failure::Malformed => {}
            Failure::Interrupted => {}
            Failure::Io(error) => worker.trouble(format!("cannot read a certificate for the site's etcd: {error}")),
            Failure::Silence | Failure::Etcd(_) => worker.trouble(format!(
                "a member of the site's etcd ({}) fails to serve; check its health and the ETCDCTL_ variables",
                endpoints.join(", ")
            )),
        }
        tokio::time::sleep(RETRY).await;
    }
    worker.trouble("no address was given for the site's etcd".into());
    std::future::pending().await
}

async fn connect(endpoint: &str) -> Result<Client, Failure> {
    let mut options = ConnectOptions::new().with_connect_timeout(CONNECT_LIMIT);
    if let Some(authority) = file_named_by("ETCDCTL_CACERT")? {
        let mut tls = TlsOptions::new().ca_certificate(Certificate::from_pem(authority));
        if let (Some(certificate), Some(key)) = (file_named_by("ETCDCTL_CERT")?, file_named_by("ETCDCTL_KEY")?) {
            tls = tls.identity(Identity::from_pem(certificate, key));
        }
        options = options.with_tls(tls);
    }
    if let Some((name, password)) = env::var("ETCDCTL_USER").ok().as_deref().and_then(|user| user.split_once(':')) {
        options = options.with_user(name, password);
    }
    Ok(Client::connect([endpoint], Some(options)).await?)
}

fn file_named_by(variable: &str) -> io::Result<Option<Vec<u8>>> {
    let read = |path| fs::read(path).map_err(|error| io::Error::new(error.kind(), format!("{variable}: {error}")));
    env::var_os(variable).map(read).transpose()
}
