//! Names for rare branches, so that the simulator can show that it reaches them. Other builds compile them away.

#[cfg(feature = "marks")]
thread_local! {
    static REACHED: std::cell::RefCell<Vec<&'static str>> = const { std::cell::RefCell::new(Vec::new()) };
}

#[inline]
pub(crate) fn mark(_branch: &'static str) {
    #[cfg(feature = "marks")]
    REACHED.with_borrow_mut(|reached| {
        if !reached.contains(&_branch) {
            reached.push(_branch);
        }
    });
}

/// The branches that this thread has reached since the last call.
#[cfg(feature = "marks")]
pub fn take() -> Vec<&'static str> {
    REACHED.take()
}
