//! The tables that a prover or a verifier holds.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock};

use zkpot_model::Benchmark;

use super::{BenchmarkTable, TableError, TableKind};

/// At most one table of each kind, all of one benchmark. Clones share them.
#[derive(Clone, Debug)]
pub(crate) struct TableSet {
    benchmark: Arc<Benchmark>,
    tables: Arc<RwLock<BTreeMap<TableKind, Arc<BenchmarkTable>>>>,
}

impl TableSet {
    pub fn new(benchmark: Arc<Benchmark>) -> Self {
        Self { benchmark, tables: Arc::default() }
    }

    /// Keeps the present table of that kind, if there is one.
    pub fn insert_table(&self, table: Arc<BenchmarkTable>) -> Result<(), TableError> {
        table.check_digest(&self.benchmark)?;
        let mut tables = self.tables.write().unwrap_or_else(PoisonError::into_inner);
        tables.entry(table.get_kind()).or_insert(table);
        Ok(())
    }

    pub fn get_table(&self, kind: TableKind) -> Result<Arc<BenchmarkTable>, TableError> {
        let tables = self.tables.read().unwrap_or_else(PoisonError::into_inner);
        tables.get(&kind).cloned().ok_or(TableError::Missing(kind))
    }

    pub fn list_tables(&self) -> Vec<Arc<BenchmarkTable>> {
        self.tables.read().unwrap_or_else(PoisonError::into_inner).values().cloned().collect()
    }

    /// Returns the kinds that the benchmark's schema admits and the set lacks.
    pub fn list_missing_kinds(&self) -> Vec<TableKind> {
        let mut kinds = TableKind::list_for_schema(self.benchmark.get_schema());
        kinds.retain(|&kind| self.get_table(kind).is_err());
        kinds
    }

    /// Computes the tables of those `kinds` that the schema admits and the set lacks.
    pub fn compute_missing_tables(&self, kinds: &[TableKind]) {
        if kinds.iter().all(|&kind| self.get_table(kind).is_ok()) {
            return;
        }
        let mut missing_kinds = self.list_missing_kinds();
        missing_kinds.retain(|kind| kinds.contains(kind));
        let tables = BenchmarkTable::compute_many(&self.benchmark, &missing_kinds);
        for table in tables.expect("the schema admits the kinds") {
            self.insert_table(table.into()).expect("the table has the benchmark's digest");
        }
    }
}
