//! A sparse all-to-all in which no rank knows beforehand whom it will hear from.

use super::Team;
use super::tiers::Tiers;

/// Receiver, sender and value.
type Note = [usize; 3];

/// Gives each named rank a value, and returns the senders and values for this one, in rank order. It takes the messages
/// of a barrier, and a value climbs the tree only until it is above its receiver.
pub async fn notify(team: Team<'_>, values: impl Iterator<Item = (usize, usize)>) -> Vec<(usize, usize)> {
    let tiers = Tiers::new(team.me, team.size, 0);
    let mut notes: Vec<Note> = values.map(|(to, value)| [to, team.me, value]).collect();
    for child in tiers.children().flatten() {
        notes.extend(receive(team, child).await);
    }
    if let Some(parent) = tiers.parent() {
        let below = tiers.block(team.me);
        pass_on(team, parent, &mut notes, |to| !below.contains(to));
        notes.extend(receive(team, parent).await);
    } else {
        for exchange in tiers.exchanges() {
            let needs = |leader, to: &usize| !exchange.merged().contains(to) || tiers.block(leader).contains(to);
            exchange
                .destinations()
                .for_each(|leader| pass_on(team, leader, &mut notes.clone(), |to| needs(leader, to)));
            notes.retain(|[to, ..]| needs(team.me, to));
            for leader in exchange.sources().filter(|&leader| leader != team.me) {
                notes.extend(receive(team, leader).await);
            }
        }
    }
    team.tell_children(tiers.descent(), |child| pass_on(team, child, &mut notes, |to| tiers.block(child).contains(to)));
    notes.sort_unstable();
    notes.into_iter().map(|[_, from, value]| (from, value)).collect()
}

fn pass_on(team: Team, next: usize, notes: &mut Vec<Note>, goes: impl Fn(&usize) -> bool) {
    let going: Vec<Note> = notes.extract_if(.., |[to, ..]| goes(to)).collect();
    team.send_bytes(next, &postcard::to_stdvec(&going).expect("numbers can be encoded"));
}

async fn receive(team: Team<'_>, from: usize) -> Vec<Note> {
    postcard::from_bytes(&team.receive_bytes(from).await).expect("ranks make the same collective call")
}
