//! The progress of a long job: a bar on a terminal, and otherwise a line now and then.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    bar: ProgressBar,
    total_count: usize,
    unit: &'static str,
    last_line_time: Mutex<Instant>,
}

impl Progress {
    pub fn new(total_count: usize, unit: &'static str) -> Self {
        let style = ProgressStyle::with_template("{bar:40} {pos}/{len} {msg}, {eta} left");
        let bar = ProgressBar::new(total_count as u64)
            .with_style(style.expect("the template is valid"))
            .with_message(unit);
        Self { bar, total_count, unit, last_line_time: Mutex::new(Instant::now()) }
    }

    /// Counts one finished item.
    pub fn advance(&self) {
        self.bar.inc(1);
        let mut last_line_time = self.last_line_time.lock().expect("no holder panics");
        if self.bar.is_hidden() && last_line_time.elapsed() >= LINE_INTERVAL {
            *last_line_time = Instant::now();
            let (count, Self { total_count, unit, .. }) = (self.bar.position(), self);
            let rate = count as f64 / self.bar.elapsed().as_secs_f64();
            let remaining = Duration::from_secs_f64((*total_count as f64 - count as f64) / rate);
            let remaining = HumanDuration(remaining);
            eprintln!("{count}/{total_count} {unit}, {rate:.2} a second, {remaining} left");
        }
    }

    pub fn finish(self) {
        self.bar.finish_and_clear();
        let seconds = self.bar.elapsed().as_secs_f64();
        eprintln!("made {} {} in {seconds:.1} s", self.total_count, self.unit);
    }
}
