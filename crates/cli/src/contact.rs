//! Reaching a pool through any of its agents.

use std::path::PathBuf;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use holdfast_protocol::cluster::{Job, LogEntry, Pool};
use holdfast_protocol::{ClusterHistory, HistoryRelation, JobId, LogSnapshot, View};
use holdfast_wire::{Request, Survey, request, survey};

pub const TIMEOUT: Duration = Duration::from_secs(4);
/// Whoever has seen one handshake can try secrets at leisure.
const SECRET_MIN: usize = 16;
const LOOK_AGAIN: Duration = Duration::from_millis(50);
const PROPOSE_AGAIN: Duration = Duration::from_millis(500);

/// Where the pool's secret is.
#[derive(clap::Args, Clone)]
pub struct Token {
    /// A file with the pool's secret
    #[arg(long, env = "HOLDFAST_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
}

impl Token {
    /// Empty if there is none.
    pub fn read(&self) -> Result<Vec<u8>> {
        let Some(path) = &self.token_file else { return Ok(Vec::new()) };
        let secret = std::fs::read(path).with_context(|| format!("cannot read the token file {}", path.display()))?;
        let (name, length) = (path.display(), secret.trim_ascii().len());
        let advice = format!("try `openssl rand -hex 32 > {name}`");
        ensure!(length > 0, "the token file {name} is empty; {advice}");
        ensure!(
            length >= SECRET_MIN,
            "the secret in {name} is too short to be safe, below {SECRET_MIN} bytes; {advice}"
        );
        Ok(secret.trim_ascii().to_vec())
    }
}

/// The options of a command that needs a pool.
#[derive(clap::Args)]
pub struct PoolOptions {
    /// Any of the pool's agents; one that answers is enough
    #[arg(long, env = "HOLDFAST_POOL", value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    pub pool: Vec<String>,
    #[command(flatten)]
    pub token: Token,
}

impl PoolOptions {
    pub fn contact(&self) -> Result<Contact> {
        Ok(Contact { addresses: self.pool.clone(), secret: self.token.read()? })
    }
}

/// How to reach a pool.
#[derive(Clone)]
pub struct Contact {
    pub addresses: Vec<String>,
    pub secret: Vec<u8>,
}

const MEMBERS_ASKED: usize = 16;
const STORED_WITHIN: Duration = Duration::from_secs(10);

/// How a launcher reaches its pool, even once the agents that the user has named are gone.
#[derive(Clone)]
pub struct LastingContact {
    pub named: Contact,
    pub seats: holdfast_launcher::SeatAddresses,
}

impl LastingContact {
    pub fn now(&self) -> Contact {
        let mut contact = self.named.clone();
        contact.addresses.extend(self.seats.get().into_iter().filter(|it| !self.named.addresses.contains(it)));
        contact
    }
}

/// A pool, as one of its agents knows it.
pub struct Sight {
    contact: Contact,
    /// The agent that was last asked.
    pub address: String,
    /// The last decrees that `pool` has applied.
    pub history: Vec<LogEntry>,
    pub cluster_history: ClusterHistory,
    pub pool: Pool,
    /// Whether that agent has news of a majority of the coordinators. If not, all this may be stale.
    pub in_touch: bool,
    /// Whether that agent has not caught up since it started, and too few seats answer to show that it has missed nothing.
    may_be_old: bool,
    pub complaint: Option<String>,
}

impl Contact {
    /// Asks all addresses at once. The answers come as they arrive.
    pub fn survey_all(&self) -> impl Iterator<Item = (String, Result<Survey, holdfast_wire::Error>)> + use<> {
        self.survey_all_from(0)
    }

    /// The same, without the decrees before index `from`.
    pub fn survey_all_from(
        &self,
        from: View,
    ) -> impl Iterator<Item = (String, Result<Survey, holdfast_wire::Error>)> + use<> {
        let (sender, answers) = channel();
        for address in self.addresses.clone() {
            let (sender, secret) = (sender.clone(), self.secret.clone());
            std::thread::spawn(move || sender.send((address.clone(), survey(&address, &secret, from, TIMEOUT))).ok());
        }
        answers.into_iter()
    }

    /// The first agent that is in touch with the coordinators, or else the one that knows most.
    pub fn survey_best(&self) -> Result<(String, Survey)> {
        self.survey_best_for(&ClusterHistory::default())
    }

    /// The same, among the agents whose ledger is `known` or may become it.
    fn survey_best_for(&self, known: &ClusterHistory) -> Result<(String, Survey)> {
        let (mut best, mut failures) = (None::<(String, Survey)>, Vec::new());
        for (address, answer) in self.survey_all() {
            match answer {
                Ok(survey) if is_foreign(known, &survey) => {
                    failures.push((address, "it follows other coordinators".into()));
                }
                Ok(survey) if survey.in_touch && !survey.log_entries.is_empty() => return Ok((address, survey)),
                Ok(survey) if best.as_ref().is_some_and(|(_, best)| best.standing() >= survey.standing()) => {}
                Ok(survey) => best = Some((address, survey)),
                Err(error) => failures.push((address, error.to_string())),
            }
        }
        best.ok_or_else(|| {
            // An agent that answered, if only to refuse, says more than an address that did not.
            let telling = failures.iter().min_by_key(|(_, error)| error.starts_with("cannot be reached"));
            let (address, error) = telling.expect("a pool has an address");
            anyhow!("no agent of the pool {} answers: {address}: {error}", self.addresses.join(","))
        })
    }

    pub fn look(&self) -> Result<Sight> {
        let (address, survey) = self.survey_best()?;
        let pool = self.addresses.join(",");
        ensure!(
            survey.cluster_history.length() > 0,
            "the agent at {address} is in no pool yet; try `holdfast init --pool {pool}`"
        );
        let has_joined = survey.has_joined;
        let mut sight = self.sight(address, survey);
        if !has_joined && !sight.in_touch {
            sight.ask_seats();
        }
        Ok(sight)
    }

    pub fn sight(&self, address: String, survey: Survey) -> Sight {
        let mut sight = Sight {
            contact: self.clone(),
            address,
            history: Vec::new(),
            cluster_history: ClusterHistory::default(),
            pool: Pool::default(),
            in_touch: false,
            may_be_old: false,
            complaint: None,
        };
        sight.learn(survey);
        sight
    }
}

/// What the user calls a job.
pub fn name_of(job: &Job) -> String {
    holdfast_wire::decode::<holdfast_wire::Program>(&job.spec.program).map(|program| program.name).unwrap_or_default()
}

/// A lost seat's address may answer for a second pool, or for replaced coordinators that have woken. Either can be in
/// touch with a majority of its own.
fn is_foreign(known: &ClusterHistory, survey: &Survey) -> bool {
    match known.history_relation(&survey.cluster_history) {
        HistoryRelation::Stranger => true,
        HistoryRelation::Outdated => survey.in_touch,
        HistoryRelation::Agrees | HistoryRelation::Supersedes | HistoryRelation::Contradicts => false,
    }
}

impl Sight {
    /// What a launcher begins with.
    pub fn log_snapshot(&self) -> LogSnapshot {
        LogSnapshot {
            pool: self.pool.clone().into(),
            cluster_history: self.cluster_history.clone(),
            recent: self.history.clone(),
        }
    }

    fn learn(&mut self, survey: Survey) {
        if let Some(log_snapshot) =
            survey.log_snapshot().filter(|log_snapshot| log_snapshot.overtake(&self.cluster_history))
        {
            (self.pool, self.cluster_history, self.history) =
                (Pool::clone(&log_snapshot.pool), log_snapshot.cluster_history, log_snapshot.recent);
        }
        self.complaint = survey.complaint.map(|complaint| format!("{}: {complaint}", survey.respondent.name));
        match self.cluster_history.history_relation(&survey.cluster_history) {
            HistoryRelation::Agrees => self.in_touch = survey.in_touch,
            _ => return self.in_touch = false,
        }
        let Some(known) = self.pool.view.checked_sub(survey.from) else { return };
        for log_entry in survey.log_entries.into_iter().skip(known as usize) {
            self.pool.apply(&log_entry);
            self.cluster_history.push(&log_entry);
            self.history.push(log_entry);
        }
    }

    /// Holds what an agent has from its disk against what the seats know.
    fn ask_seats(&mut self) {
        let members = &self.pool.members;
        let addresses: Vec<_> = members.seats.iter().map(|seat| members.live[seat].spec.address.clone()).collect();
        let (seats, mut answered) = (Contact { addresses, secret: self.contact.secret.clone() }, 0);
        for (address, survey) in seats.survey_all().filter_map(|(address, answer)| Some((address, answer.ok()?))) {
            answered += 1;
            let knows_more = survey.in_touch || survey.cluster_history.length() > self.pool.view;
            if knows_more && survey.cluster_history.length() > 0 && !is_foreign(&self.cluster_history, &survey) {
                *self = self.contact.sight(address, survey);
            }
            if self.in_touch {
                return;
            }
        }
        self.may_be_old = 2 * answered <= seats.addresses.len();
    }

    /// Fails unless a majority vouches for what is known, and says why it may be out of date.
    pub fn ensure_current(&self) -> Result<()> {
        ensure!(
            !self.may_be_old,
            "this may be long out of date: the agent at {} has not caught up since it started, and most coordinators do not \
             answer; ask another agent, or wait for them",
            self.address
        );
        ensure!(self.in_touch, "this may be stale, since no majority of the coordinators can be reached");
        Ok(())
    }

    /// The job of this number or name, or the latest. A name means the one that runs, or else the latest.
    pub fn job(&self, which: Option<&str>) -> Result<(JobId, &Job)> {
        let mut jobs = self.pool.jobs.iter().map(|(id, job)| (*id, job));
        let Some(which) = which else { return jobs.next_back().context("the pool has had no job") };
        let matching: Vec<_> = match which.parse() {
            Ok(number) => jobs.filter(|(id, _)| *id == JobId(number)).collect(),
            Err(_) => jobs.filter(|(_, job)| name_of(job) == which).collect(),
        };
        let running: Vec<_> = matching.iter().filter(|(_, job)| job.ending.is_none()).collect();
        if let [(one, _), (other, _), ..] = running[..] {
            bail!("jobs {one} and {other} are both named {which}; give a number");
        }
        let found = running.first().copied().or(matching.last()).copied();
        found.with_context(|| format!("the pool has no job {which}; see `holdfast jobs --all`"))
    }

    /// Catches up, through another of the pool's machines if the last one fails.
    pub fn refresh(&mut self) -> Result<()> {
        match survey(&self.address, &self.contact.secret, self.pool.view, TIMEOUT) {
            // An agent that has news is worth asking again, even while it waits for a majority itself.
            Ok(survey)
                if (survey.in_touch || survey.cluster_history.length() > self.pool.view)
                    && !is_foreign(&self.cluster_history, &survey) =>
            {
                self.learn(survey);
            }
            _ => {
                let members = &self.pool.members;
                let mut wider = self.contact.clone();
                wider.addresses.extend(members.seats.iter().map(|seat| members.live[seat].spec.address.clone()));
                wider.addresses.sort();
                wider.addresses.dedup();
                let (address, survey) = wider.survey_best_for(&self.cluster_history)?;
                self.address = address;
                self.learn(survey);
            }
        }
        Ok(())
    }

    /// Likewise, and if no seat answers, asks some other members. The pool may have been rebuilt on those.
    pub fn follow(&mut self) -> Result<()> {
        self.refresh().or_else(|error| {
            let all = self.pool.members.live.values().map(|member| member.spec.address.clone());
            let addresses =
                Some(fastrand::choose_multiple(all, MEMBERS_ASKED)).filter(|it| !it.is_empty()).ok_or(error)?;
            let (address, survey) =
                Contact { addresses, ..self.contact.clone() }.survey_best_for(&self.cluster_history)?;
            self.address = address;
            self.learn(survey);
            Ok(())
        })
    }

    /// Whether `condition` comes to hold in time.
    pub fn wait(&mut self, limit: Duration, mut condition: impl FnMut(&Pool) -> bool) -> Result<bool> {
        let deadline = Instant::now() + limit;
        while !condition(&self.pool) {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            std::thread::sleep(LOOK_AGAIN);
            self.refresh()?;
        }
        Ok(true)
    }

    /// Waits some seconds at most until each seat that answers has this `view` on its disk. One that restarts with less would await
    /// the seats that have left since.
    pub fn await_seats_disks(&self, view: View) {
        let (members, deadline) = (&self.pool.members, Instant::now() + STORED_WITHIN);
        for address in members.seats.iter().map(|seat| &members.live[seat].spec.address) {
            let is_behind = || survey(address, &self.contact.secret, view, TIMEOUT).is_ok_and(|it| it.stored < view);
            while Instant::now() < deadline && is_behind() {
                std::thread::sleep(LOOK_AGAIN);
            }
        }
    }

    /// Proposes `log_entry` until the pool shows its `effect`.
    pub fn enact(&mut self, log_entry: LogEntry, mut effect: impl FnMut(&Pool) -> bool) -> Result<()> {
        let proposal = Request::Propose(log_entry);
        for _ in 0..30 {
            // If the agent has gone, the wait finds another.
            request(&self.address, &self.contact.secret, &proposal, TIMEOUT).ok();
            if self.wait(PROPOSE_AGAIN, &mut effect)? {
                return Ok(());
            }
        }
        bail!("no majority of the pool's coordinators can be reached; see `holdfast status`, and try again")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn founded(mut cluster_history: ClusterHistory, random: u64) -> ClusterHistory {
        cluster_history.push(&LogEntry::Found { era: cluster_history.era().next(random), founder: Default::default() });
        cluster_history
    }

    #[test]
    fn a_command_does_not_follow_a_second_pool_or_replaced_coordinators() {
        let old = founded(ClusterHistory::default(), 7 << 32);
        let (rebuilt, second) = (founded(old.clone(), 1), founded(ClusterHistory::default(), 8 << 32));
        let answer = |cluster_history: &ClusterHistory| {
            let (respondent, cluster_history, log_entries) = (Default::default(), cluster_history.clone(), Vec::new());
            Survey {
                respondent,
                cluster_history,
                spec: Default::default(),
                from: 0,
                log_entries,
                pool: None,
                in_touch: true,
                serving: true,
                has_joined: true,
                seats: Vec::new(),
                stored: 0,
                relayed: Vec::new(),
                complaint: None,
            }
        };
        assert!(is_foreign(&rebuilt, &answer(&second)) && is_foreign(&rebuilt, &answer(&old)));
        assert!(!is_foreign(&old, &answer(&rebuilt)) && !is_foreign(&ClusterHistory::default(), &answer(&second)));
    }
}
