//! An agent's figures for Prometheus. They are fetched as any command would, so a scrape cannot hold the agent up.

use anyhow::{Result, anyhow};
use holdfast_wire::Vitals;
use prometheus::{Counter, Gauge, GaugeVec, Opts, Registry, TextEncoder};
use tiny_http::{Header, Response, Server};

use crate::contact::TIMEOUT;
use crate::vitals;

/// Listens at `listen`, and answers on a thread of its own with the vitals of the agent at `agent`.
pub fn serve(listen: &str, agent: String, secret: Vec<u8>) -> Result<()> {
    let server = Server::http(listen)
        .map_err(|error| anyhow!("cannot serve metrics on {listen}: {error}; give another --metrics"))?;
    let plain_text = Header::from_bytes("Content-Type", prometheus::TEXT_FORMAT).expect("a valid header");
    std::thread::spawn(move || {
        for request in server.incoming_requests() {
            let (status, text) = match request.url() {
                "/metrics" => match vitals::of(&agent, &secret, TIMEOUT).and_then(|vitals| render(&vitals)) {
                    Ok(text) => (200, text),
                    Err(error) => (503, format!("{error}\n")),
                },
                _ => (404, "the metrics are at /metrics\n".into()),
            };
            request.respond(Response::from_string(text).with_status_code(status).with_header(plain_text.clone())).ok();
        }
    });
    Ok(())
}

fn render(vitals: &Vitals) -> Result<String> {
    let gauges = [
        ("member", "Whether this machine is in its pool.", u64::from(vitals.is_member)),
        ("majority", "Whether it has recent news of a majority of the coordinators.", vitals.in_touch.into()),
        ("coordinator", "Whether it holds a coordinator's seat.", vitals.is_coordinator.into()),
        ("draining", "Whether it is being emptied.", vitals.is_draining.into()),
        ("ranks", "Ranks on this machine.", vitals.ranks.into()),
        ("copies", "Ranks whose checkpoints it holds.", vitals.copies.into()),
        ("ranks_short_of_copies", "Its ranks with fewer than two live holders.", vitals.short_of_copies.len() as u64),
        ("ranks_replaying", "Its ranks that have not caught up.", vitals.ranks_replaying.into()),
        ("log_bytes", "Memory that message logs take.", vitals.log_bytes),
        ("log_budget_bytes", "Memory and disk that message logs may take.", vitals.log_budget),
        ("disk_free_bytes", "Room on the disk of its data folder.", vitals.disk_free),
        ("disk_size_bytes", "That room, and what is used.", vitals.disk_size),
        ("pool_machines", "Live machines in the pool.", vitals.pool_machines.into()),
        ("pool_jobs", "Jobs that have not ended.", vitals.pool_jobs.into()),
        ("pool_jobs_paused", "Jobs that are paused or suspended.", vitals.pauses.len() as u64),
    ];
    let counters = [
        ("pool_losses_total", "Machines that were lost with ranks, once for each job.", vitals.pool_losses.into()),
        ("ledger_entries_total", "Entries of the cluster log that this machine has applied.", vitals.view),
    ];
    let registry = Registry::new_custom(Some("holdfast".into()), None)?;
    let build =
        Gauge::with_opts(Opts::new("build_info", "Holdfast's version.").const_label("version", &vitals.version))?;
    build.set(1.0);
    registry.register(Box::new(build))?;
    let with_ranks = [
        ("waiting_ratio", "The share of the last seconds that its ranks spent waiting.", vitals.waiting.map(f64::from)),
        ("checkpoint_age_seconds", "The age of its ranks' oldest saved checkpoint.", vitals.checkpoint_age),
    ];
    let with_ranks = with_ranks.into_iter().filter_map(|(name, help, value)| Some((name, help, value?)));
    let paused = GaugeVec::new(Opts::new("job_paused", "Why a job makes no progress."), &["job_id", "reason"])?;
    vitals.pauses.iter().for_each(|(job, reason)| paused.with_label_values(&[&job.to_string(), reason]).set(1.0));
    registry.register(Box::new(paused))?;
    let short = GaugeVec::new(
        Opts::new("rank_short_of_copies", "Each of its ranks with fewer than two live holders."),
        &["job_id", "rank"],
    )?;
    for (job, rank) in &vitals.short_of_copies {
        short.with_label_values(&[job.to_string(), rank.to_string()]).set(1.0);
    }
    registry.register(Box::new(short))?;
    for (name, help, value) in
        gauges.map(|(name, help, value)| (name, help, value as f64)).into_iter().chain(with_ranks)
    {
        let gauge = Gauge::new(name, help)?;
        gauge.set(value);
        registry.register(Box::new(gauge))?;
    }
    for (name, help, value) in counters {
        let counter = Counter::new(name, help)?;
        counter.inc_by(value as f64);
        registry.register(Box::new(counter))?;
    }
    Ok(TextEncoder::new().encode_to_string(&registry.gather())?)
}
