//! Handing each of a job's frames to the part of the machine that it is for.

use super::Share;
use crate::context::Context;
use crate::door;
use crate::frame::{HostFrame, JobFrame, Reply, StreamFrame};
use crate::host::JobHost;
use crate::ids::*;
use crate::pool::Testimony;

fn is_traffic(frame: &JobFrame) -> bool {
    matches!(
        frame,
        JobFrame::Stream { .. }
            | JobFrame::Outcomes { .. }
            | JobFrame::OutcomesHeld { .. }
            | JobFrame::Delay(_)
            | JobFrame::Rumours(_)
            | JobFrame::Untold(_)
            | JobFrame::Writes(_)
            | JobFrame::Published(_)
    )
}

impl Share {
    pub fn handle_frame(&mut self, context: &mut Context, host: &mut dyn JobHost, from: MachineId, frame: JobFrame) {
        self.stirred |= !is_traffic(&frame) || self.roll_call.open.is_some() || self.canvass.is_some();
        let is_busy = self.observe_load(context.now, host, from, &frame);
        match frame {
            JobFrame::Delay(delay) => self.delay.handle_delay(from, delay),
            JobFrame::Stream { stream, epochs, frame } => {
                if let StreamFrame::Data { stamp, depends, .. } = frame {
                    if stamp > self.streams.stamp {
                        self.close_shared_piggybacks(context, host);
                    }
                    self.count_dependencies(host, depends);
                }
                self.streams.handle(context, host, from, (stream, epochs), frame)
            }
            JobFrame::FromHost { rank, epoch, frame } if context.is_current(rank, epoch, from) => {
                self.handle_host_frame(context, host, (rank, epoch, from), frame);
            }
            JobFrame::ToHost { rank, epoch, frame } if context.is_current(rank, epoch, context.me) => {
                match (self.restores.get_mut(&rank), frame) {
                    (Some(restore), Reply::Estate(estate)) => {
                        restore.handle_estate(context, host, from, estate);
                        if let Some(journal) = restore.journal().cloned() {
                            self.sync_arrival(context, host, rank, epoch, &journal);
                        }
                    }
                    (Some(_), Reply::Cached(cached)) => self.streams.prefetch(context, rank, cached),
                    (_, reply) => self.with_tenant(context, host, rank, |tenant, context, around| {
                        tenant.handle_reply(around, from, reply, context.now);
                    }),
                }
            }
            JobFrame::Outcomes { batch, stamp, recipients, warning, pieces } => {
                self.keep.handle_outcomes(
                    from,
                    Testimony { batch, recipients, warning, received_as: context.me },
                    stamp,
                    pieces,
                );
                context.send(from, JobFrame::OutcomesHeld { batch, is_busy });
            }
            JobFrame::OutcomesHeld { batch, is_busy } => {
                self.group_commit.has_busy_replica |= is_busy;
                self.gate.acknowledged(from, batch);
            }
            JobFrame::Rumours(rumours) => self.handle_rumours(context, host, from, &rumours),
            JobFrame::Untold(below) => self.grapevine.lack(below),
            JobFrame::Writes(writes) => self.write_numbers.hear(&writes),
            JobFrame::Canvassed { muster, rumours } => {
                self.canvass.iter_mut().for_each(|canvass| canvass.handle_answer(from, muster, &rumours))
            }
            JobFrame::Lend { revival, rank, settled, journal } => {
                self.keep.handle_loan(context, revival, rank, settled, journal)
            }
            JobFrame::Call(call) => self.roll_call.handle_call(context, call),
            JobFrame::Answer { number, tally } => self.roll_call.handle_answer(from, number, &tally),
            JobFrame::Hurry => self.roll_call.hurry(context),
            JobFrame::Sound { .. } | JobFrame::Published(_) | JobFrame::AskPublished => {
                self.handle_launcher_frame(context, host, from, frame)
            }
            JobFrame::FromHost { .. } | JobFrame::ToHost { .. } => {}
            JobFrame::Event(_) | JobFrame::Sounded { .. } | JobFrame::KnownPublished { .. } => {}
        }
    }

    fn handle_launcher_frame(
        &mut self,
        context: &mut Context,
        host: &mut dyn JobHost,
        from: MachineId,
        frame: JobFrame,
    ) {
        match frame {
            JobFrame::Sound { rank, epoch, serial } => {
                let tenant = self.tenants.get(&rank).filter(|tenant| tenant.epoch == epoch);
                if tenant.is_some_and(|tenant| tenant.is_abreast(&self.streams, host)) {
                    let end = self.urge_files(host, rank);
                    context.send(from, JobFrame::Sounded { rank, epoch, serial, end });
                }
            }
            JobFrame::Published(offsets) if from == context.job.launcher.1 => self.keep.handle_published(offsets),
            JobFrame::AskPublished => {
                let offsets = self.streams.published().chain(self.keep.published()).collect();
                context.send(from, JobFrame::KnownPublished { muster: context.job.muster, offsets });
            }
            _ => {}
        }
    }

    /// Notes whether a frame finds this machine saturated. True if a dominant rank has kept it so for a while.
    fn observe_load(&mut self, now: Millis, host: &dyn JobHost, from: MachineId, frame: &JobFrame) -> bool {
        let is_batch = matches!(frame, JobFrame::Outcomes { .. } | JobFrame::OutcomesHeld { .. });
        if is_batch || matches!(frame, JobFrame::Stream { .. }) {
            self.delay.count_frame();
        }
        if !is_batch && !matches!(frame, JobFrame::Stream { frame: StreamFrame::Data { .. }, .. }) {
            return false;
        }
        let is_saturated = host.is_saturated();
        if !is_batch {
            self.delay.handle_message(from, now, is_saturated);
        } else if is_saturated {
            self.delay.charge_frame();
        }
        self.group_commit.is_busy(now, is_saturated) && self.slack.dominant_rank().is_some()
    }

    fn handle_host_frame(
        &mut self,
        context: &mut Context,
        host: &mut dyn JobHost,
        (rank, epoch, from): (Rank, Epoch, MachineId),
        frame: HostFrame,
    ) {
        match frame {
            HostFrame::Offer(parcel) => self.keep.handle_offer(context, host, rank, from, parcel),
            HostFrame::Seal { number, manifest, source, generation } => {
                self.keep.handle_seal(context, host, rank, (number, source), *manifest, generation);
            }
            HostFrame::Cache(cached) => {
                let epoch_of = |sender| context.job.post(sender).map(|post| post.epoch);
                let unfenced = cached.into_iter().filter(|(epoch, run)| epoch_of(run.stream.from) == Some(*epoch));
                self.keep.handle_cached(rank, unfenced.map(|(_, run)| run).collect());
            }
            HostFrame::Query => {
                if let Some(cached) = self.keep.cached(rank) {
                    context.send(from, JobFrame::ToHost { rank, epoch, frame: Reply::Cached(cached) });
                }
                context.send(from, JobFrame::ToHost { rank, epoch, frame: self.keep.answer_query(rank) })
            }
            HostFrame::Knock { number, log, base } => {
                self.door.handle_knock(context, host, rank, (epoch, from), number, *log);
                base.into_iter().for_each(|base| door::fetch_base(context, host, rank, base));
            }
            HostFrame::Handover(handover) => self.door.handle_handover(context, host, rank, handover),
        }
    }
}
