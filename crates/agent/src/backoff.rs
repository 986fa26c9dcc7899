//! Trying something ever more seldom while it does not pay.

const MOST_SKIPPED: u32 = 64;

#[derive(Default)]
pub(crate) struct Backoff {
    /// Chances to let pass before the next try, and how many that was after the last.
    skips: u32,
    penalty: u32,
}

impl Backoff {
    pub fn is_worth_trying(&mut self) -> bool {
        let skips = self.skips;
        self.skips = skips.saturating_sub(1);
        skips == 0
    }

    pub fn paid(&mut self) {
        self.penalty /= 2;
    }

    pub fn was_in_vain(&mut self) {
        self.penalty = (2 * self.penalty + 1).min(MOST_SKIPPED);
        self.skips = self.penalty;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tries(backoff: &mut Backoff, outcome: fn(&mut Backoff)) -> usize {
        (0..1000).filter(|_| backoff.is_worth_trying().then(|| outcome(backoff)).is_some()).count()
    }

    #[test]
    fn trying_is_rare_while_it_fails_and_comes_back_when_it_pays() {
        let mut backoff = Backoff::default();
        assert!(tries(&mut backoff, Backoff::was_in_vain) < 25);
        assert!(tries(&mut backoff, Backoff::paid) > 900);
    }
}
