//! A [`Breakdown`] as Markdown.

use std::fmt::{self, Formatter};

use zkpot_timeline::Cause;

use super::phases::PhaseRow;
use super::shares::{HostShares, WindowShares};
use super::{Breakdown, format_seconds};

const MAX_NAME_COUNT: usize = 5;
const MAX_CAUSE_COUNT: usize = 3;
const MAX_STARVATION_COUNT: usize = 10;

impl fmt::Display for Breakdown {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "## Where the time went: {:?}\n\n{} T is the deadline.",
            self.workload, self.setup
        )?;
        self.write_headline(formatter)?;
        self.write_phases(formatter)?;
        self.write_shares(formatter)?;
        writeln!(formatter)?;
        self.write_waits(formatter)?;
        let descriptions = [
            self.relays.describe(),
            self.slowest_receipts.as_ref().map(|each| each.describe()),
            self.last_validator.as_ref().map(|each| each.describe()),
        ];
        descriptions.iter().flatten().try_for_each(|text| writeln!(formatter, "- {text}"))?;
        for finding in self.starvation.iter().take(MAX_STARVATION_COUNT) {
            writeln!(formatter, "- **{finding}**")?;
        }
        match self.starvation.len() {
            0 => writeln!(formatter, "- No generator or host was starved."),
            count @ ..=MAX_STARVATION_COUNT => writeln!(formatter, "- Starved in all: {count}."),
            count => writeln!(formatter, "- Starved in all: {count}. The JSON lists each."),
        }
    }
}

impl Breakdown {
    fn write_headline(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for PhaseRow { phase, limit, times, .. } in &self.phases {
            let (subject, seconds) = match *phase {
                "receipt" => ("The receipt's p99 is", times.p99),
                "reported" => ("The last live validator reports after", times.max),
                _ => continue,
            };
            let limit = format_seconds(limit.unwrap_or(0.0));
            writeln!(
                formatter,
                "**{subject} {} s, against a limit of {limit} s.**",
                format_seconds(seconds)
            )?;
        }
        Ok(())
    }

    fn write_phases(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write_header(formatter, &["Phase, in seconds", "Limit", "Half", "90%", "99%", "Last"])?;
        for PhaseRow { label, limit, times, .. } in &self.phases {
            let values =
                [*limit, Some(times.p50), Some(times.p90), Some(times.p99), Some(times.max)];
            let cells = values.map(|value| value.map_or_else(String::new, format_seconds));
            writeln!(formatter, "| {label} | {} |", cells.join(" | "))?;
        }
        self.limit_explanation.iter().try_for_each(|text| writeln!(formatter, "\n{text}"))
    }

    fn write_shares(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Some(first) = self.shares.first() else {
            return writeln!(
                formatter,
                "\nNo host with a live validator has samples of a long enough window."
            );
        };
        let list_cells = |shares: &HostShares| {
            let generator = ("Load generator", shares.generator);
            let cells = [
                ("Proofs", shares.proofs),
                ("Signatures", shares.signatures),
                ("Connections", shares.connections),
                ("Consensus, storage", shares.consensus_and_storage),
                ("Sending, receiving", shares.sending),
                generator,
                ("Kernel, other", shares.kernel_and_other),
                ("Stolen", shares.steal),
                ("Waiting for the disk", shares.disk),
                ("Waiting", shares.waiting),
                ("Disk busy, %", shares.disk_busy_percent),
                ("Mbit/s out", shares.sent_mbit_s),
                ("Mbit/s in", shares.received_mbit_s),
            ];
            cells
                .into_iter()
                .filter(move |cell| cell.0 != generator.0 || first.median_host.generator > 0.0)
        };
        let names = list_cells(&first.median_host).map(|(name, _)| name);
        write_header(
            formatter,
            &Vec::from_iter(["Median host, percent of its cores"].into_iter().chain(names)),
        )?;
        for WindowShares { window, host_count, median_host, busiest_host } in &self.shares {
            let busiest_row =
                (format!("The same, on the busiest host, {}", busiest_host.host), busiest_host);
            for (label, shares) in
                [(window.describe(), median_host), busiest_row].iter().take(*host_count)
            {
                let cells =
                    Vec::from_iter(list_cells(shares).map(|(_, value)| format!("{value:.0}")));
                writeln!(formatter, "| {label} | {} |", cells.join(" | "))?;
            }
        }
        Ok(())
    }

    fn write_waits(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut waits = Vec::from_iter(
            self.mean_wait_seconds.iter().filter(|(_, seconds)| **seconds >= 0.0005),
        );
        waits.sort_by(|first, second| second.1.total_cmp(first.1));
        let waits = waits.iter().map(|(wait, seconds)| {
            format!("`{}` {} s", <&str>::from(**wait), format_seconds(**seconds))
        });
        let waits = Vec::from_iter(waits).join(", ");
        if !waits.is_empty() {
            writeln!(
                formatter,
                "- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for {waits}."
            )?;
        }
        for (round, causes) in &self.causes {
            let causes = Vec::from_iter(causes.iter().take(MAX_CAUSE_COUNT).map(describe_cause));
            writeln!(
                formatter,
                "- The timelines of round {round} show that {}.",
                causes.join("; ")
            )?;
        }
        Ok(())
    }
}

fn describe_cause(Cause { kind, delay_ms, validators, banks }: &Cause) -> String {
    let mut parts = vec![format!("up to {} s", format_seconds(f64::from(*delay_ms) / 1000.0))];
    parts.extend(validators.iter().chain(banks).take(MAX_NAME_COUNT).cloned());
    let omitted_count = (validators.len() + banks.len()).saturating_sub(MAX_NAME_COUNT);
    parts.extend((omitted_count > 0).then(|| format!("{omitted_count} more")));
    format!("{kind} ({})", parts.join(", "))
}

fn write_header(formatter: &mut Formatter<'_>, names: &[&str]) -> fmt::Result {
    writeln!(formatter, "\n| {} |\n|{}", names.join(" | "), " --- |".repeat(names.len()))
}
