//! Saving, trimming, fencing and recovery between one sender and one receiver, checked in every order.
//!
//! Each message carries one nondeterministic bit. The holders are one store that is never lost. A lost sender may live
//! on as a zombie; a lost receiver's epoch ends its links.

use stateright::{Checker, Model, Property};

const MESSAGES: usize = 3;
const LOSSES_OF_EACH: u8 = 2;

const EXACTLY_ONCE: &str = "the receiver has each message once, in order, as a replay would send it";
const NOTHING_MISSING: &str = "the sender has, or will write again, all that the receiver lacks";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    TrimOnlyWhatIsSaved,
    SaveTheOwedLog,
    FenceAtTheReceiver,
    FenceAtTheHolders,
    SuppressDuplicates,
    HoldOutcomesBeforeSending,
}

/// One of the sender's processes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    written: Vec<bool>,
    /// The journal that it was started with.
    replay: Vec<bool>,
    /// How many outcomes the holders have acknowledged.
    held: usize,
    log_start: usize,
    next: usize,
    wire: Vec<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The current process, and then the last one.
    processes: Vec<Process>,
    journal: Vec<bool>,
    /// The stretch of log in the sender's checkpoint, which was taken at its end.
    checkpoint: (usize, usize),
    received: Vec<bool>,
    saved: usize,
    losses: [u8; 2],
}

/// The number is that of a process.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write(usize, bool),
    Hold(usize),
    Send(usize),
    Deliver(usize),
    SaveSender(usize),
    SaveReceiver,
    Trim,
    LoseSender,
    LoseReceiver,
}

struct Protocol {
    without: Option<Rule>,
}

impl Protocol {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn resume_from(&self, state: &State, log_start: usize) -> usize {
        if self.keeps(Rule::SuppressDuplicates) { state.received.len() } else { log_start.min(state.received.len()) }
    }

    /// None if the action is not possible.
    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        let passes = |number, fence| (number == 0 || !self.keeps(fence)).then_some(());
        match action {
            Action::Write(number, fresh) => {
                let process = state.processes.get_mut(number).filter(|process| process.written.len() < MESSAGES)?;
                process.written.push(process.replay.get(process.written.len()).copied().unwrap_or(fresh));
            }
            Action::Hold(number) => {
                passes(number, Rule::FenceAtTheHolders)?;
                let process = state.processes.get_mut(number).filter(|process| process.written.len() > process.held)?;
                (state.journal, process.held) = (process.written.clone(), process.written.len());
            }
            Action::Send(number) => {
                let process = state.processes.get_mut(number).filter(|process| process.next >= process.log_start)?;
                (process.next < process.held || !self.keeps(Rule::HoldOutcomesBeforeSending)).then_some(())?;
                process.wire.push(*process.written.get(process.next)?);
                process.next += 1;
            }
            Action::Deliver(number) => {
                passes(number, Rule::FenceAtTheReceiver)?;
                let process = state.processes.get_mut(number).filter(|process| !process.wire.is_empty())?;
                state.received.push(process.wire.remove(0));
            }
            Action::SaveSender(number) => {
                passes(number, Rule::FenceAtTheHolders)?;
                let process = state.processes.get(number).filter(|process| process.held >= process.written.len())?;
                let end = process.written.len();
                state.checkpoint = (if self.keeps(Rule::SaveTheOwedLog) { process.log_start } else { end }, end);
            }
            Action::SaveReceiver => state.saved = state.received.len(),
            Action::Trim => {
                let safe = if self.keeps(Rule::TrimOnlyWhatIsSaved) { state.saved } else { state.received.len() };
                let process = &mut state.processes[0];
                process.log_start = process.log_start.max(safe.min(process.written.len()));
            }
            Action::LoseSender => {
                state.losses[0] = Some(state.losses[0] + 1).filter(|losses| *losses <= LOSSES_OF_EACH)?;
                let ((log_start, end), replay) = (state.checkpoint, state.journal.clone());
                let (written, held, next) =
                    (replay.get(..end)?.to_vec(), replay.len(), self.resume_from(state, log_start));
                state.processes.insert(0, Process { written, replay, held, log_start, next, wire: Vec::new() });
                state.processes.truncate(2);
            }
            Action::LoseReceiver => {
                state.losses[1] = Some(state.losses[1] + 1).filter(|losses| *losses <= LOSSES_OF_EACH)?;
                state.received.truncate(state.saved);
                state.processes.iter_mut().for_each(|process| process.wire.clear());
                state.processes[0].next = state.saved;
            }
        }
        Some(())
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { processes: vec![Process::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for at in 0..state.processes.len() {
            actions.extend([Write(at, false), Write(at, true), Hold(at), Send(at), Deliver(at), SaveSender(at)]);
        }
        actions.extend([SaveReceiver, Trim, LoseSender, LoseReceiver]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.act(&mut next, action).map(|()| next)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.received.len() <= MESSAGES + 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACTLY_ONCE, |_, state: &State| state.journal.starts_with(&state.received)),
            Property::always(NOTHING_MISSING, |_, state: &State| state.processes[0].log_start <= state.received.len()),
            Property::sometimes("all arrives after every loss", |_, state: &State| {
                state.received.len() == MESSAGES && state.losses == [LOSSES_OF_EACH; 2] && state.checkpoint.0 > 0
            }),
        ]
    }
}

#[test]
fn the_rules_keep_the_promises_in_every_order() {
    let checker = Protocol { without: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn no_rule_can_be_done_without() {
    for (rule, property) in [
        (Rule::TrimOnlyWhatIsSaved, NOTHING_MISSING),
        (Rule::SaveTheOwedLog, NOTHING_MISSING),
        (Rule::FenceAtTheReceiver, EXACTLY_ONCE),
        (Rule::FenceAtTheHolders, EXACTLY_ONCE),
        (Rule::SuppressDuplicates, EXACTLY_ONCE),
        (Rule::HoldOutcomesBeforeSending, EXACTLY_ONCE),
    ] {
        let stop = stateright::HasDiscoveries::AnyFailures;
        let checker = Protocol { without: Some(rule) }.checker().finish_when(stop).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "nothing goes wrong without {rule:?}");
    }
}
