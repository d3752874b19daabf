//! What a validator needs of each resource. `docs/operator.md` prints [`FORMULAS`], and
//! `journal/sizing.md` has the measurements behind their coefficients.

use crate::process::descriptors::{CONNECTIONS_PER_BANK, RESERVED_FILE_DESCRIPTOR_COUNT};

/// The quantities that a validator's needs depend on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Load {
    /// B.
    pub bank_count: usize,
    /// V.
    pub validator_count: usize,
    /// T.
    pub round_seconds: f64,
    /// R.
    pub retention_seconds: f64,
    /// C: the millions of cells in the largest benchmark.
    pub million_cell_count: f64,
    /// D: the megabytes of that benchmark's download.
    pub download_megabytes: f64,
}

/// A coefficient, with the letters of the quantities that multiply it and of those that divide it.
type Term = (f64, &'static str, &'static str);

pub(super) struct Formula {
    pub resource: &'static str,
    pub unit: &'static str,
    terms: &'static [Term],
    /// More than this is of no use.
    maximum: Option<u32>,
}

pub(super) const FORMULAS: [Formula; 7] = [
    Formula {
        resource: "cores",
        unit: "cores",
        terms: &[(0.5, "", ""), (0.00025, "B", ""), (0.65, "C", "T")],
        maximum: None,
    },
    Formula {
        resource: "memory",
        unit: "MiB",
        terms: &[(700.0, "", ""), (0.15, "B", ""), (12.5, "C", "")],
        maximum: None,
    },
    Formula {
        resource: "disk",
        unit: "MB",
        terms: &[(1000.0, "", ""), (0.026, "BR", "T"), (20.0, "C", "")],
        maximum: None,
    },
    Formula {
        resource: "uplink",
        unit: "Mbit/s",
        terms: &[(5.0, "", ""), (0.012, "B", ""), (30.0, "BD", "VT")],
        maximum: None,
    },
    Formula {
        resource: "open_files",
        unit: "descriptors",
        terms: &[
            (RESERVED_FILE_DESCRIPTOR_COUNT as f64, "", ""),
            (CONNECTIONS_PER_BANK as f64, "B", ""),
        ],
        maximum: None,
    },
    Formula {
        resource: "net.core.somaxconn",
        unit: "connections",
        terms: &[(1.0, "B", "")],
        maximum: Some(65_535),
    },
    Formula {
        resource: "net.ipv4.tcp_rmem",
        unit: "bytes",
        terms: &[((6 << 20) as f64, "", "")],
        maximum: None,
    },
];

impl Load {
    fn multiply_quantities(&self, letters: &str) -> f64 {
        let get_quantity = |letter| match letter {
            'B' => self.bank_count as f64,
            'V' => self.validator_count as f64,
            'T' => self.round_seconds,
            'R' => self.retention_seconds,
            'C' => self.million_cell_count,
            'D' => self.download_megabytes,
            _ => unreachable!("no quantity has the letter {letter}"),
        };
        letters.chars().map(get_quantity).product()
    }
}

impl Formula {
    /// Returns what `load` needs, rounded up to a whole unit.
    pub fn compute_requirement(&self, load: &Load) -> u64 {
        let compute_term = |&(coefficient, factors, divisors): &Term| {
            coefficient * load.multiply_quantities(factors) / load.multiply_quantities(divisors)
        };
        let sum = self.terms.iter().map(compute_term).sum::<f64>().ceil() as u64;
        sum.min(self.maximum.map_or(u64::MAX, u64::from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The two examples of the manual.
    const SMALL_LOAD: Load = Load {
        bank_count: 600,
        validator_count: 31,
        round_seconds: 600.0,
        retention_seconds: 604_800.0,
        million_cell_count: 1.5,
        download_megabytes: 3.0,
    };
    const LARGE_LOAD: Load = Load {
        bank_count: 12_000,
        validator_count: 100,
        million_cell_count: 216.5,
        download_megabytes: 40.0,
        ..SMALL_LOAD
    };

    fn format_term(&(coefficient, factors, divisors): &Term) -> String {
        let coefficient = Some(coefficient.to_string()).filter(|text| text != "1");
        let factors = coefficient.into_iter().chain(factors.chars().map(String::from));
        let divisors = divisors.chars().map(|letter| format!(" / {letter}"));
        Vec::from_iter(factors).join(" ") + &String::from_iter(divisors)
    }

    #[test]
    fn the_manual_has_every_formula_with_its_examples() {
        let manual = include_str!("../../../../docs/operator.md");
        let format_row = |formula: &Formula| {
            let Formula { resource, unit, terms, maximum } = formula;
            let sum = Vec::from_iter(terms.iter().map(format_term)).join(" + ");
            let limit = maximum.map(|value| format!(", at most {value}")).unwrap_or_default();
            let [small, large] = [SMALL_LOAD, LARGE_LOAD].map(|l| formula.compute_requirement(&l));
            format!("| `{resource}` | {unit} | {sum}{limit} | {small} | {large} |")
        };
        let rows = FORMULAS.each_ref().map(format_row);
        assert!(rows.iter().all(|row| manual.contains(row)), "expected:\n{}", rows.join("\n"));
    }
}
