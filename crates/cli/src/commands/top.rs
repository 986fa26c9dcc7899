use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_wire::NO_MAJORITY;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::Stylize;
use ratatui::text::{Line, Text};
use ratatui::{DefaultTerminal, Frame};

use crate::console::table;
use crate::contact::{PoolOptions, Sight};
use crate::health;
use crate::overview::{MachineRow, Overview, jobs_table};
use crate::units::{count, parse_duration};

/// Watch the pool live
#[derive(clap::Args)]
pub struct Top {
    #[command(flatten)]
    pool: PoolOptions,
    /// The time between looks
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "1s")]
    every: Duration,
}

/// One look at the pool.
struct Picture {
    headline: String,
    trouble: Option<String>,
    concerns: Vec<String>,
    jobs: String,
    machines: String,
}

impl Top {
    pub fn run(self) -> Result<()> {
        ensure!(std::io::IsTerminal::is_terminal(&std::io::stdout()), "top needs a terminal; try `holdfast status`");
        let contact = self.pool.contact()?;
        let mut sight = contact.look()?;
        ratatui::run(|terminal| self.watch(terminal, &mut sight, &contact.secret))
    }

    fn watch(&self, terminal: &mut DefaultTerminal, sight: &mut Sight, secret: &[u8]) -> Result<()> {
        let mut first = 0;
        loop {
            let (trouble, height) = (sight.refresh().err(), terminal.size()?.height as usize);
            first = first.min(sight.pool.members.live.len().saturating_sub(1));
            let mut picture = Picture::take(sight, secret, first, height);
            picture.trouble = trouble.map(|error| error.to_string()).or(picture.trouble);
            terminal.draw(|frame| picture.draw(frame))?;
            let mut patience = self.every;
            while event::poll(std::mem::take(&mut patience))? {
                let Event::Key(key) = event::read()? else { continue };
                match key.code {
                    KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                    KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => return Ok(()),
                    KeyCode::Up => first = first.saturating_sub(1),
                    KeyCode::Down => first += 1,
                    KeyCode::PageUp => first = first.saturating_sub(height / 2),
                    KeyCode::PageDown => first += height / 2,
                    _ => {}
                }
            }
        }
    }
}

impl Picture {
    fn take(sight: &Sight, secret: &[u8], first: usize, height: usize) -> Picture {
        let mut overview = Overview::of(sight);
        health::examine(&mut overview, secret);
        let Overview { machines, mut jobs, majority, concerns, .. } = overview;
        jobs.retain(|job| job.exit_code.is_none());
        let rows = machines.iter().skip(first).take(height).map(|machine| {
            let MachineRow { name, state, slots, copies, figures, .. } = machine;
            let load = figures.as_ref().map_or("-".into(), |figures| format!("{:.1}", figures.load));
            let (seat, ranks) = (if machine.coordinator { "yes" } else { "-" }, machine.ranks.len());
            format!("{name}\t{state}\t{seat}\t{ranks}/{slots}\t{copies}\t{load}\t{}", health::cells(machine))
        });
        let heading = format!("MACHINE\tSTATE\tCOORDINATOR\tRANKS\tCOPIES\tLOAD\t{}", health::HEADING);
        let ranks = machines.iter().map(|machine| machine.ranks.len()).sum();
        Picture {
            headline: format!(
                "{}, {}, {}",
                count(machines.len(), "machine"),
                count(jobs.len(), "job"),
                count(ranks, "rank")
            ),
            trouble: (!majority).then(|| NO_MAJORITY.into()),
            concerns,
            jobs: jobs_table(&jobs).unwrap_or_default(),
            machines: table([heading].into_iter().chain(rows)),
        }
    }

    fn draw(&self, frame: &mut Frame) {
        let jobs_height = (self.jobs.lines().count() as u16).min(frame.area().height / 3);
        let parts = [
            Constraint::Length(2 + self.concerns.len() as u16),
            Constraint::Length(jobs_height + 1),
            Constraint::Fill(1),
        ];
        let [top, jobs, machines] = Layout::vertical(parts).areas(frame.area());
        let headline = Line::from(vec![self.headline.as_str().bold(), "    q quits, arrows scroll".dim()]);
        let notes =
            self.trouble.iter().map(|it| it.as_str().red()).chain(self.concerns.iter().map(|it| it.as_str().yellow()));
        frame.render_widget(Text::from_iter([headline].into_iter().chain(notes.map(Line::from))), top);
        for (table, area) in [(&self.jobs, jobs), (&self.machines, machines)] {
            let mut text = Text::from(table.as_str());
            text.lines.iter_mut().take(1).for_each(|heading| heading.style = heading.style.reversed());
            frame.render_widget(text, area);
        }
    }
}
