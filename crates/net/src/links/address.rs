//! A peer's address. Names are resolved on a thread of their own, since a resolver can block for seconds.

use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};

use crate::handshake::Key;
use crate::relay::Routes;

/// How long an answer, or the lack of one, is used before the name is looked up again.
const ANSWER_LIFE: Duration = Duration::from_secs(2);

pub(crate) struct Address {
    pub text: String,
    known: Vec<SocketAddr>,
    lookup: Option<Receiver<Vec<SocketAddr>>>,
    answered: Option<Instant>,
    routes: Routes,
    key: Key,
}

impl Address {
    pub fn new(text: &str, routes: Routes, key: Key) -> Self {
        Self { text: text.to_owned(), known: Vec::new(), lookup: None, answered: None, routes, key }
    }

    /// One thing that it has stood for. It is looked up only if it never was.
    pub fn any(&mut self, now: Instant) -> Option<SocketAddr> {
        self.known.first().copied().or_else(|| self.candidates(now).first().copied())
    }

    /// What the address stands for, as far as is known by now.
    pub fn candidates(&mut self, now: Instant) -> &[SocketAddr] {
        if let Ok(literal) = self.text.parse() {
            self.known = vec![literal];
        } else if let Some(lookup) = &self.lookup {
            match lookup.try_recv() {
                Err(TryRecvError::Empty) => return &self.known,
                Ok(answer) => self.known = answer,
                // A resolver that is down does not make the last answer wrong.
                Err(TryRecvError::Disconnected) => {}
            }
            (self.lookup, self.answered) = (None, Some(now));
        } else if self.answered.is_none_or(|answered| now >= answered + ANSWER_LIFE) {
            let (sender, receiver) = mpsc::channel();
            let (text, routes, key) = (self.text.clone(), self.routes.clone(), self.key.clone());
            self.lookup = Some(receiver);
            crate::worker::spawn(c"resolve", move || {
                if let Ok(answer) = routes.resolve(&text, &key) {
                    let _ = sender.send(answer);
                }
            });
        }
        &self.known
    }
}
