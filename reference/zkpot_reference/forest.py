"""Verifies a forest's proof (sections 4 and 5)."""

from .benchmark_table import build_code_table
from .commitment import read_rows
from .errors import check_equal, check_range
from .forest_layout import ForestLayout
from .forest_sumcheck import ForestSumcheck
from .forest_v2 import ForestSumcheckV2
from .forest_v3 import ForestSumcheckV3
from .group import ELEMENT_LENGTH
from .inputs import Benchmark, Statement
from .opening import Opening
from .shapes import ForestShape
from .transcript import Transcript


def verify_forest(
    benchmark: Benchmark, statement: Statement, shape: ForestShape, proof: bytes
) -> None:
    check_range("proof version", statement.proof_version, 2 + shape.is_extended(), 3)
    check_equal("feature count", shape.feature_count, len(benchmark.schema.columns))
    transcript, row_count = Transcript(benchmark, statement, proof), len(benchmark.rows)

    def reduce_to_opening(sumcheck: ForestSumcheck) -> Opening:
        layout = sumcheck.layout
        check_equal("proof length", len(proof), ELEMENT_LENGTH * sumcheck.count_proof_elements())
        rows = read_rows(
            transcript, benchmark, statement, layout.row_indexes, layout.model_row_count
        )
        point, digit = sumcheck.reduce_statement(statement)
        return Opening(layout.column_variable_count, rows, sumcheck, point, digit)

    if statement.proof_version == 2:
        layout = ForestLayout(shape, row_count, None)
        opening = reduce_to_opening(ForestSumcheckV2(transcript, benchmark, layout))
        opening.verify_without_table(statement.get_hint_length())
    else:
        table = build_code_table(benchmark)
        layout = ForestLayout(shape, row_count, table.column_variable_count)
        sumcheck = ForestSumcheckV3(transcript, benchmark, layout)
        reduce_to_opening(sumcheck).verify_with_table(table, sumcheck.build_claims)
