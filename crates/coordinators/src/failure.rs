//! Why an exchange with the store ended. All of these are tried again.

use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("no answer in time")]
    Silence,
    #[error("{0}")]
    Etcd(Box<etcd_client::Error>),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the stream of entries broke off")]
    Interrupted,
    #[error("the coordinators' store refuses every write: {0}")]
    Unwritable(String),
    #[error("the coordinators' store answers reads, but commits no write")]
    Uncommitted,
    #[error("the store holds a value that no agent wrote")]
    Malformed,
    #[error(
        "the coordinators are behind: {0}; they came back with old disks, and must be rebuilt with `holdfast rebuild`"
    )]
    Behind(String),
}

impl From<etcd_client::Error> for Failure {
    fn from(error: etcd_client::Error) -> Failure {
        Failure::Etcd(Box::new(error))
    }
}

/// Losses are silent, so every exchange has a limit.
pub(crate) async fn within<T, E: Into<Failure>>(
    limit: Duration,
    exchange: impl Future<Output = Result<T, E>>,
) -> Result<T, Failure> {
    tokio::time::timeout(limit, exchange).await.map_err(|_| Failure::Silence)?.map_err(Into::into)
}
