//! Piggybacks and the piggyback collection among three machines and a holder, checked in every order.
//!
//! The machines form a chain. Each records one outcome, which depends on all that it has been sent. One holder, which is never lost,
//! stands for all. Any may be lost, one after the other, with frames on the wire.

use stateright::{Checker, Model, Property};

/// A set of machines, or of their outcomes.
type Set = u8;

const MACHINES: usize = 3;
/// It runs no rank and is never lost, but it answers the piggyback collection.
const HOLDER: usize = MACHINES;

const NO_ORPHAN_RANK: &str = "all that a survivor depends on will replay";
const NO_ORPHAN_JOURNAL: &str = "all that a journal of the lost depends on will replay";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    TellPeers,
    PassOnWhatWasHeard,
    TellHolders,
    FenceTheLost,
    PiggybackCollectionAfreshAtEachLoss,
    AnswerOnceOwnOutcomesAreHeld,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    knows: Set,
    depends: Set,
    /// What its outcome depends on, once it has one.
    causes: Option<Set>,
    /// The losses that it has applied.
    fenced: Set,
    answered: bool,
    /// A frame on its way here: the sender, the losses that it had applied, its piggybacks, and what the bytes depend on.
    wire: Option<(usize, Set, Set, Set)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; MACHINES + 1],
    held: Set,
    lost: Set,
    concluded: Set,
    found: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Record(usize),
    Hold(usize),
    Send(usize, usize),
    Deliver(usize),
    Lose(usize),
    Fence(usize),
    Answer(usize),
    Conclude,
}

struct Protocol {
    without: Option<Rule>,
}

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..=MACHINES).filter(move |at| set & 1 << at != 0)
}

impl Protocol {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// None if the action is not possible.
    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        let (lost, open) = (state.lost, state.lost & !state.concluded);
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::Record(at) => {
                let node = &mut state.nodes[at];
                require(node.causes.replace(node.depends).is_none())?;
                (node.knows, node.depends) = (node.knows | 1 << at, node.depends | 1 << at);
            }
            Action::Hold(at) => {
                state.nodes[at].causes.filter(|_| state.held & 1 << at == 0)?;
                state.held |= 1 << at;
                if self.keeps(Rule::TellHolders) {
                    state.nodes[HOLDER].knows |= state.nodes[at].knows;
                }
            }
            Action::Send(from, to) => {
                let Node { knows, depends, fenced, .. } = state.nodes[from];
                let told = if self.keeps(Rule::PassOnWhatWasHeard) { knows } else { knows & 1 << from };
                let told = if self.keeps(Rule::TellPeers) { told & !state.held } else { 0 };
                require(lost & 1 << to == 0)?;
                require(state.nodes[to].wire.replace((from, fenced, told, depends)).is_none())?;
            }
            Action::Deliver(at) => {
                let node = &mut state.nodes[at];
                let (from, _, told, depends) = node.wire.take().filter(|(_, view, ..)| view & !node.fenced == 0)?;
                if node.fenced & 1 << from == 0 || !self.keeps(Rule::FenceTheLost) {
                    (node.knows, node.depends) = (node.knows | told, node.depends | depends);
                }
            }
            Action::Lose(at) => {
                state.lost |= 1 << at;
                state.nodes[at] = Node { causes: state.nodes[at].causes, ..Node::default() };
                if open == 0 || self.keeps(Rule::PiggybackCollectionAfreshAtEachLoss) {
                    state.found = 0;
                    state.nodes.iter_mut().for_each(|node| node.answered = false);
                }
            }
            Action::Fence(at) => state.nodes[at].fenced = lost,
            Action::Answer(at) => {
                let node = &mut state.nodes[at];
                let is_held = node.causes.is_none() || state.held & 1 << at != 0;
                require(open != 0 && !node.answered && node.fenced == lost)?;
                require(is_held || !self.keeps(Rule::AnswerOnceOwnOutcomesAreHeld))?;
                (node.answered, state.found) = (true, state.found | node.knows & open);
            }
            Action::Conclude => {
                require(open != 0 && members(!lost).all(|at| state.nodes[at].answered))?;
                (state.held, state.concluded) = (state.held | state.found, lost);
            }
        }
        // What is held may be forgotten at once, which is the hardest case.
        for node in &mut state.nodes {
            node.knows &= !state.held;
        }
        Some(())
    }
}

impl State {
    /// The outcomes of concluded machines that will be chosen afresh.
    fn void(&self) -> Set {
        self.concluded & !self.held
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for at in members(!state.lost) {
            actions.extend([Fence(at), Answer(at)]);
            if at != HOLDER {
                actions.extend([Record(at), Hold(at), Deliver(at), Lose(at)]);
                actions.extend((at + 1 < MACHINES).then_some(Send(at, at + 1)));
            }
        }
        actions.push(Conclude);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.act(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_ORPHAN_RANK, |_, state: &State| {
                members(!state.lost).all(|at| state.nodes[at].depends & state.void() == 0)
            }),
            Property::always(NO_ORPHAN_JOURNAL, |_, state: &State| {
                members(state.held).all(|at| state.nodes[at].causes.is_some_and(|causes| causes & state.void() == 0))
            }),
            Property::sometimes("two are lost, and a survivor's rumours save both", |_, state: &State| {
                state.concluded.count_ones() == 2 && state.found == state.concluded
            }),
        ]
    }
}

#[test]
fn the_rules_leave_no_orphan_in_any_order() {
    let checker = Protocol { without: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn no_rule_about_piggybacks_can_be_done_without() {
    use Rule::*;
    for rule in [
        TellPeers,
        PassOnWhatWasHeard,
        TellHolders,
        FenceTheLost,
        PiggybackCollectionAfreshAtEachLoss,
        AnswerOnceOwnOutcomesAreHeld,
    ] {
        let stop = stateright::HasDiscoveries::AnyFailures;
        let checker = Protocol { without: Some(rule) }.checker().finish_when(stop).spawn_bfs().join();
        let failure = checker.discovery(NO_ORPHAN_RANK).or(checker.discovery(NO_ORPHAN_JOURNAL));
        assert!(failure.is_some(), "nothing goes wrong without {rule:?}");
    }
}
