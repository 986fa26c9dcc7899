//! Gets a seat's own etcd going again after it has reached its quota. A site's etcd is left to its owner.
//!
//! The alarm refuses every write until somebody disarms it, and the file does not shrink by itself.

use std::time::Duration;

use etcd_client::{AlarmAction, AlarmOptions, AlarmType, Client, CompactionOptions};

use crate::failure::{Failure, within};

const STEP_LIMIT: Duration = Duration::from_secs(60);

pub(super) async fn reclaim_space(mut client: Client) -> Result<(), Failure> {
    let raised = within(STEP_LIMIT, client.alarm(AlarmAction::Get, AlarmType::Nospace, None)).await?;
    if raised.alarms().is_empty() {
        return Ok(());
    }
    tracing::warn!("the coordinators' store has reached its quota, so it is compacted and defragmented");
    let revision = within(STEP_LIMIT, client.status()).await?.header().ok_or(Failure::Malformed)?.revision();
    // Another seat may have been first.
    within(STEP_LIMIT, client.compact(revision, Some(CompactionOptions::new().with_physical()))).await.ok();
    within(STEP_LIMIT, client.defragment()).await?;
    // A member may have gone since it raised one. One that is still too large raises it again.
    for alarm in raised.alarms() {
        let mut options = AlarmOptions::new();
        options.with_member(alarm.member_id());
        within(STEP_LIMIT, client.alarm(AlarmAction::Deactivate, AlarmType::Nospace, Some(options))).await?;
    }
    Ok(())
}
