//! Files at which two ranks' paths have crossed since an archived generation.
//!
//! A restart compares each rank's requests, but cannot see which of two ranks now comes first: messages decide that. The
//! files keep the old order, so if a wildcard or a clock has changed it they would be wrong. Such a restart is refused.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::{Path, PathBuf};

use holdfast_files::{Effect, Touch};
use holdfast_protocol::Offset;

/// The touches that ranks are to repeat: for each rank, where the last such request ends in its stream.
#[derive(Default)]
pub(crate) struct Crossings(BTreeMap<PathBuf, BTreeMap<Effect, BTreeMap<u32, Offset>>>);

fn refusal(path: &Path, one: u32, other: u32) -> String {
    let what = if path.parent().is_none() { "files that a command may have changed" } else { &path.to_string_lossy() };
    format!(
        "ranks {one} and {other} both used {what} after the archived generation, and might now do so in another order; if \
         no wildcard or clock decides their order, restart with --same-order, and otherwise run the job from its start"
    )
}

impl Crossings {
    /// Takes the old job's touches in the order in which they were carried out. `end` is given for those to be repeated.
    pub fn recall(&mut self, touch: &Touch, end: Option<Offset>) -> Result<(), String> {
        self.check(touch, |_, _| true)?;
        let Some(end) = end else { return Ok(()) };
        // The rival's next write would not wait for an answer, so nothing could tell whether it came first.
        if let Some(rival) = touch.rival {
            return Err(refusal(touch.path.as_ref(), touch.rank, rival));
        }
        self.0.entry(touch.path.clone().into()).or_default().entry(touch.effect).or_default().insert(touch.rank, end);
        Ok(())
    }

    /// Fails if `touch` does not commute with another rank's that `is_pending`.
    pub fn check(&self, touch: &Touch, is_pending: impl Fn(u32, Offset) -> bool) -> Result<(), String> {
        let path = Path::new(&touch.path);
        let above = path.ancestors().skip(1).filter_map(|folder| self.0.get_key_value(folder));
        let onwards = self.0.range::<Path, _>((Bound::Included(path), Bound::Unbounded));
        let reaches = |other: &Path| other == path || touch.effect != Effect::Reads && other.starts_with(path);
        for (other, effects) in above.chain(onwards.take_while(|(other, _)| reaches(other))) {
            for (effect, ends) in effects {
                let disturbs = |changed: &Path, used: &Path, how| {
                    used.starts_with(changed) || how == Effect::Lists && changed.parent() == Some(used)
                };
                let clashes = touch.effect == Effect::Changes && disturbs(path, other, *effect)
                    || *effect == Effect::Changes && disturbs(other, path, touch.effect);
                let mut ends = ends.iter().take_while(|_| clashes);
                if let Some((rank, _)) = ends.find(|(rank, end)| **rank != touch.rank && is_pending(**rank, **end)) {
                    return Err(refusal(path.min(other), *rank, touch.rank));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use Effect::{Changes, Lists, Reads};

    use super::*;

    fn touch(rank: u32, effect: Effect, path: &str) -> Touch {
        Touch { rank, path: path.into(), effect, rival: None }
    }

    fn cross(one: &Touch, other: &Touch) -> bool {
        let mut crossings = Crossings::default();
        crossings.recall(one, Some(1)).unwrap();
        crossings.recall(other, Some(1)).is_err()
    }

    #[test]
    fn ranks_cross_where_their_order_would_show() {
        for (effect, path, expected) in [
            (Changes, "/run/out", true),
            (Reads, "/run/out", true),
            (Reads, "/run/out/within", true),
            (Lists, "/run", true),
            (Changes, "/", true),
            (Reads, "/run", false),
            (Lists, "/", false),
            (Changes, "/run/out.1", false),
        ] {
            let (one, other) = (touch(0, Changes, "/run/out"), touch(1, effect, path));
            assert_eq!((cross(&one, &other), cross(&other, &one)), (expected, expected), "{other:?}");
            assert!(!cross(&one, &touch(0, effect, path)));
        }
        assert!(!cross(&touch(0, Reads, "/input"), &touch(1, Reads, "/input")));
    }

    #[test]
    fn a_new_request_may_follow_an_old_one_but_not_overtake_it() {
        let mut crossings = Crossings::default();
        crossings.recall(&touch(0, Changes, "/log"), Some(40)).unwrap();
        assert!(crossings.check(&touch(1, Changes, "/log"), |_, end| end > 39).is_err());
        assert!(crossings.check(&touch(1, Changes, "/log"), |_, end| end > 40).is_ok());
        assert!(crossings.recall(&Touch { rival: Some(1), ..touch(0, Changes, "/log") }, Some(50)).is_err());
    }
}
