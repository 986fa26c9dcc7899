//! Watches a cloud's metadata service for the notice that this machine is about to be taken away.

use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use ureq::Agent;

/// Of the shortest notice, 30 s, little must be spent on finding it.
const ASK_EVERY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(3);
pub const METADATA_URL: &str = "http://169.254.169.254";

/// Wait until the cloud gives notice that it will take this machine
///
/// For a machine whose agent's user, and so its jobs, are kept from the metadata service.
#[derive(clap::Args)]
pub struct AwaitNotice {
    #[arg(value_enum)]
    cloud: Cloud,
    /// Where the cloud's metadata service is
    #[arg(long, value_name = "URL", default_value = METADATA_URL)]
    metadata_url: String,
}

impl AwaitNotice {
    pub fn run(self) -> Result<()> {
        tracing_subscriber::fmt().with_writer(std::io::stderr).init();
        let (sender, notice) = std::sync::mpsc::channel();
        watch(self.cloud, self.metadata_url, move || _ = sender.send(()));
        Ok(notice.recv()?)
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Cloud {
    Aws,
    Gcp,
    Azure,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ScheduledEvents {
    events: Vec<ScheduledEvent>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ScheduledEvent {
    event_type: String,
    resources: Vec<String>,
}

/// Calls `on_notice` once, from another thread.
pub fn watch(cloud: Cloud, service: String, on_notice: impl FnOnce() + Send + 'static) {
    // The service is on the machine's own link, where no proxy reaches.
    let http: Agent = Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).build().into();
    std::thread::spawn(move || {
        let mut has_complained = false;
        loop {
            match cloud.has_given_notice(&http, service.trim_end_matches('/')) {
                Ok(true) => break,
                Ok(false) => has_complained = false,
                Err(_) if std::mem::replace(&mut has_complained, true) => {}
                Err(error) => tracing::warn!(?cloud, service, %error, "cannot ask for notices; check --notices"),
            }
            std::thread::sleep(ASK_EVERY);
        }
        tracing::warn!(?cloud, "this machine is about to be taken away, and drains");
        on_notice();
    });
}

impl Cloud {
    fn has_given_notice(self, http: &Agent, service: &str) -> Result<bool> {
        let get = |path: &str, header: &str, value: &str| {
            http.get(format!("{service}/{path}")).header(header, value).call()?.into_body().read_to_string()
        };
        match self {
            Cloud::Aws => {
                let token = http.put(format!("{service}/latest/api/token"));
                let token = token.header("X-aws-ec2-metadata-token-ttl-seconds", "60").send_empty()?;
                let token = token.into_body().read_to_string()?;
                match get("latest/meta-data/spot/instance-action", "X-aws-ec2-metadata-token", &token) {
                    Err(ureq::Error::StatusCode(404)) => Ok(false),
                    action => Ok(serde_json::from_str::<serde_json::Value>(&action?)?.get("action").is_some()),
                }
            }
            Cloud::Gcp => {
                Ok(get("computeMetadata/v1/instance/preempted", "Metadata-Flavor", "Google")?.trim() == "TRUE")
            }
            Cloud::Azure => {
                let scheduled = get("metadata/scheduledevents?api-version=2020-07-01", "Metadata", "true")?;
                let mut events = serde_json::from_str::<ScheduledEvents>(&scheduled)?.events;
                events.retain(|event| matches!(&*event.event_type, "Preempt" | "Terminate"));
                if events.is_empty() {
                    return Ok(false);
                }
                // Every machine of a scale set hears of the others' events too.
                let me = get("metadata/instance/compute/name?api-version=2021-02-01&format=text", "Metadata", "true")?;
                Ok(events.iter().flat_map(|event| &event.resources).any(|name| name == me.trim()))
            }
        }
    }
}
