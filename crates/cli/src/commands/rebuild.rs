use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use holdfast_protocol::MachineId;
use holdfast_protocol::cluster::Members;
use holdfast_protocol::membership::resumption::{Respondent, could_resume, declaration, silent_for_rebuilding};
use holdfast_protocol::membership::survey::{Answer, choose_rebuilder};
use holdfast_wire::{Request, request, survey};

use super::init::is_seated;
use crate::console::say;
use crate::contact::{Contact, PoolOptions, Sight, TIMEOUT};
use crate::units::count;

/// Seats that have elected nobody by then cannot, as when their addresses have changed.
const RESUMING_TIME: Duration = Duration::from_secs(30);
const LOOK_AGAIN: Duration = Duration::from_millis(200);
const REBUILDING_TIME: Duration = Duration::from_secs(120);

/// Go on without coordinators that are gone for good
///
/// Every coordinator must answer, or be named as destroyed; and every machine, if no coordinator has its data.
/// If too few have it, new ones go on from the most that any agent knows, in a new era of the pool. Paused jobs resume.
#[derive(clap::Args)]
pub struct Rebuild {
    /// The machines that will never return. If they are only cut off, the work that they have done since is lost
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    destroyed: Vec<String>,
    #[command(flatten)]
    pool: PoolOptions,
}

impl Rebuild {
    pub fn run(self) -> Result<()> {
        let contact = self.pool.contact()?;
        let (known, mut answers) = survey_everyone(contact.clone())?;
        let members = &known.pool.members;
        let destroyed = silent_for_rebuilding(members, respondents(&answers));
        self.ensure_declared(members, &destroyed, &contact)?;

        answers.retain(|answer| is_of(&known, answer));
        let present = Contact { addresses: answers.iter().map(|(address, _)| address.clone()).collect(), ..contact };
        if could_resume(members, respondents(&answers)) {
            say("most coordinators have their data; waiting for them to resume");
            tell_all(&present, &Request::Destroyed(destroyed))?;
            if resumes(&present, members)? {
                say("the coordinators have resumed, and need no rebuilding");
                return Ok(());
            }
        }
        tell_all(&present, &Request::Retire)?;
        begin_era(&present, members)
    }

    fn ensure_declared(&self, members: &Members, silent: &[MachineId], contact: &Contact) -> Result<()> {
        let names = silent.iter().map(|id| members.name(*id));
        let undeclared: Vec<_> = names.filter(|name| !self.destroyed.contains(name)).collect();
        ensure!(
            undeclared.is_empty(),
            "nothing was rebuilt: there is no answer from {}, where the pool may have gone on. Start or reconnect those \
             machines. Only if they are gone for good, run `{} --pool {}`",
            undeclared.join(", "),
            declaration(members, silent),
            contact.addresses.join(",")
        );
        Ok(())
    }
}

fn respondents(answers: &[Answer]) -> impl Iterator<Item = &Respondent> + Clone {
    answers.iter().map(|(_, survey)| &survey.respondent)
}

fn is_of(known: &Sight, (_, survey): &Answer) -> bool {
    survey.cluster_history.era().pool == known.cluster_history.era().pool
}

fn best_of(answers: &[Answer]) -> Result<&Answer> {
    let best = choose_rebuilder(answers).map_err(|(_, survey)| {
        anyhow!(
            "{} is in touch with a majority of the coordinators, so they need no rebuilding",
            survey.respondent.name
        )
    })?;
    best.context("the agents have stopped answering; look at their logs")
}

/// The most that any agent knows, and the answers of all the machines that it knows of.
fn survey_everyone(mut everyone: Contact) -> Result<(Sight, Vec<Answer>)> {
    let mut known = everyone.look()?;
    loop {
        everyone.addresses.extend(known.pool.members.live.values().map(|member| member.spec.address.clone()));
        everyone.addresses.sort();
        everyone.addresses.dedup();
        let answers = everyone.survey_all_from(known.pool.view).filter_map(|(address, it)| Some((address, it.ok()?)));
        let (ours, strangers): (Vec<_>, Vec<_>) = answers.partition(|answer| is_of(&known, answer));
        let (address, best) = best_of(&ours)?;
        if (best.cluster_history.era().number, best.cluster_history.length())
            <= (known.cluster_history.era().number, known.pool.view)
        {
            return Ok((known, ours.into_iter().chain(strangers).collect()));
        }
        known = everyone.sight(address.clone(), survey(address, &everyone.secret, 0, TIMEOUT)?);
    }
}

/// Fails if one has fallen silent, since the user has not declared that one destroyed.
fn survey_again(present: &Contact) -> Result<Vec<Answer>> {
    let answers = present.survey_all_from(holdfast_protocol::View::MAX).map(|(address, answer)| {
        let survey = answer.with_context(|| format!("the agent at {address} has stopped answering; try again"))?;
        Ok((address, survey))
    });
    answers.collect()
}

fn tell_all(present: &Contact, order: &Request) -> Result<()> {
    present.addresses.iter().try_for_each(|address| {
        let done = request(address, &present.secret, order, TIMEOUT);
        done.map(drop).with_context(|| format!("nothing was rebuilt, because of the agent at {address}"))
    })
}

fn resumes(present: &Contact, members: &Members) -> Result<bool> {
    let deadline = Instant::now() + RESUMING_TIME;
    loop {
        let answers = survey_again(present)?;
        if answers.iter().any(|(_, survey)| survey.in_touch) {
            return Ok(true);
        }
        if Instant::now() >= deadline || !could_resume(members, respondents(&answers)) {
            return Ok(false);
        }
        std::thread::sleep(LOOK_AGAIN);
    }
}

fn begin_era(present: &Contact, members: &Members) -> Result<()> {
    let mut answers = survey_again(present)?;
    // Another rebuilding would not miss a founder that has never joined.
    let is_member = |(_, it): &Answer| members.live.values().any(|member| member.spec.disk == it.respondent.disk);
    let knowledge = |(_, it): &Answer| (it.in_touch, it.cluster_history.era().number, it.cluster_history.length());
    let of_members = answers.iter().filter(|it| is_member(it)).map(knowledge).max();
    answers.retain(|it| is_member(it) || Some(knowledge(it)) > of_members);
    let (founder, _) = best_of(&answers)?;
    request(founder, &present.secret, &Request::Rebuild, TIMEOUT)
        .with_context(|| format!("the agent at {founder} rebuilt nothing"))?;

    let mut sight = present.sight(founder.clone(), survey(founder, &present.secret, 0, TIMEOUT)?);
    let seated = sight.wait(REBUILDING_TIME, is_seated)?;
    ensure!(seated, "not all new coordinators have started; look at the log of the agent at {founder}");
    let (number, seats) = (sight.cluster_history.era().number, count(sight.pool.members.seats.len(), "coordinator"));
    say(format!("the pool is in era {number}, with {seats}"));
    Ok(())
}
