//! An agent's figures for Prometheus. They are fetched as any command would, so a scrape cannot hold the agent up.

use anyhow::{Result, anyhow};
use holdfast_wire::Vitals;
use prometheus::{Counter, Gauge, Opts, Registry, TextEncoder};
use tiny_http::{Header, Response, Server};

use crate::vitals;

/// Listens at `listen`, and answers on a thread of its own with the vitals of the agent at `agent`.
pub fn serve(listen: &str, agent: String, secret: Vec<u8>) -> Result<()> {
    let server = Server::http(listen)
        .map_err(|error| anyhow!("cannot serve metrics on {listen}: {error}; give another --metrics"))?;
    let plain_text = Header::from_bytes("Content-Type", prometheus::TEXT_FORMAT).expect("a valid header");
    std::thread::spawn(move || {
        for request in server.incoming_requests() {
            let (status, text) = match request.url() {
                "/metrics" => match vitals::of(&agent, &secret).and_then(|vitals| render(&vitals)) {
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
        ("ranks_short_of_copies", "Its ranks with fewer than two live holders.", vitals.ranks_short_of_copies.into()),
        ("log_bytes", "Memory that message logs take.", vitals.log_bytes),
        ("log_budget_bytes", "Memory that message logs may take.", vitals.log_budget),
        ("disk_free_bytes", "Room on the disk of its data folder.", vitals.disk_free),
        ("pool_machines", "Live machines in the pool.", vitals.pool_machines.into()),
        ("pool_jobs", "Jobs that have not ended.", vitals.pool_jobs.into()),
        ("pool_jobs_paused", "Jobs that are paused or suspended.", vitals.pool_jobs_paused.into()),
    ];
    let counters = [
        ("pool_losses_total", "Machines that were lost with ranks, once for each job.", vitals.pool_losses.into()),
        ("ledger_entries_total", "Decrees that this machine has applied.", vitals.view),
    ];
    let registry = Registry::new_custom(Some("holdfast".into()), None)?;
    let build =
        Gauge::with_opts(Opts::new("build_info", "Holdfast's version.").const_label("version", &vitals.version))?;
    build.set(1.0);
    registry.register(Box::new(build))?;
    for (name, help, value) in gauges {
        let gauge = Gauge::new(name, help)?;
        gauge.set(value as f64);
        registry.register(Box::new(gauge))?;
    }
    for (name, help, value) in counters {
        let counter = Counter::new(name, help)?;
        counter.inc_by(value as f64);
        registry.register(Box::new(counter))?;
    }
    Ok(TextEncoder::new().encode_to_string(&registry.gather())?)
}
