//! The division of the banks among the load generators.

use crate::topology::Topology;

/// One of the load generators of a run.
#[derive(Clone, Copy)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    /// Returns the index of the generator that sends for `bank`. The processors take the last
    /// generators. If those are too few, only the leading processors with at least an equal share of the banks
    /// keep one to themselves.
    pub fn find_generator(self, topology: &Topology, bank: usize) -> usize {
        let shares = &topology.processor_shares;
        let is_dedicated =
            |share: &&f64| self.count > shares.len() || **share * self.count as f64 >= 1.0;
        let dedicated_count = shares.iter().take_while(is_dedicated).count().min(self.count - 1);
        let shared_count = self.count - dedicated_count;
        match topology.get_site(Some(bank)).processor {
            Some(processor) if processor < dedicated_count => self.count - 1 - processor,
            Some(processor) => shared_count - 1 - (processor - dedicated_count) % shared_count,
            None => bank % shared_count,
        }
    }

    /// Iterates over this generator's agents for the first `bank_count` banks.
    pub fn iterate_agent_banks(
        self,
        topology: &Topology,
        bank_count: usize,
    ) -> impl Iterator<Item = usize> {
        let banks = topology.iterate_agent_banks(bank_count);
        banks.filter(move |bank| self.find_generator(topology, *bank) == self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::parse_workload;

    #[test]
    fn gives_each_processor_one_agent_on_a_generator_of_its_own() {
        let workload = parse_workload("processors = [{ share = 0.4, count = 2 }]").unwrap();
        let topology = Topology::new(&workload).unwrap();
        let count_agents = |index, count| {
            Shard { index, count }.iterate_agent_banks(&topology, workload.bank_count).count()
        };
        assert_eq!([0, 1, 2].map(|index| count_agents(index, 3)), [60, 1, 1]);
        assert_eq!((count_agents(0, 1), count_agents(0, 2) + count_agents(1, 2)), (62, 62));
    }

    #[test]
    fn gives_only_large_processors_a_generator_of_their_own_if_there_are_too_few() {
        let keys = "processors = [{ share = 0.42 }, { share = 0.38, count = 19 }]";
        let topology = Topology::new(&parse_workload(keys).unwrap()).unwrap();
        let count_agents =
            |index| Shard { index, count: 5 }.iterate_agent_banks(&topology, 100).count();
        let counts = [0, 1, 2, 3, 4].map(count_agents);
        assert_eq!((counts[4], counts.iter().sum::<usize>()), (1, 40));
        assert!(counts[..4].iter().all(|count| *count >= 4), "{counts:?}");
    }
}
