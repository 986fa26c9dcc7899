//! The figures behind the metrics, `top` and `doctor`.

use holdfast_protocol::host::Processes;
use holdfast_protocol::pool::{COPIES, Place};
use holdfast_protocol::{Machine, Millis};
use holdfast_wire::Vitals;

use crate::host::RealHost;

pub(crate) fn vitals(machine: &Machine, host: &mut RealHost, now: Millis) -> Vitals {
    let (pool, me) = (machine.pool(), machine.spec().id);
    let (members, member) = (&pool.members, pool.members.live.get(&me));
    let posts = || pool.running().flat_map(|(_, job)| &job.posts);
    let own = || posts().filter(|post| post.place == Place::On(me));
    let gauges: Vec<_> = host.jobs.values_mut().map(|job| job.gauges()).collect();
    let paused = pool.running().filter(|(_, job)| machine.lacks_majority(now) || job.why_waiting(members).is_some());
    Vitals {
        version: env!("CARGO_PKG_VERSION").into(),
        view: pool.view,
        is_member: member.is_some(),
        in_touch: !machine.is_adrift(now),
        is_coordinator: member.is_some_and(|member| member.seated) && members.seats.contains(&me),
        is_draining: member.is_some_and(|member| member.draining),
        ranks: own().count() as u32,
        copies: posts().filter(|post| post.sources(members).any(|holder| holder == me)).count() as u32,
        ranks_short_of_copies: own().filter(|post| post.sources(members).count() < COPIES).count() as u32,
        log_bytes: gauges.iter().map(|gauges| gauges.log_bytes).sum(),
        log_budget: gauges.iter().map(|gauges| gauges.log_budget).sum(),
        disk_free: rustix::fs::statvfs(&host.services.scratch).map_or(0, |disk| disk.f_bavail * disk.f_frsize),
        load: rustix::system::sysinfo().loads[0] as f32 / 65_536.0,
        pool_machines: members.live.len() as u32,
        pool_jobs: pool.running().count() as u32,
        pool_jobs_paused: paused.count() as u32,
        pool_losses: pool.jobs.values().map(|job| job.losses).sum(),
    }
}
