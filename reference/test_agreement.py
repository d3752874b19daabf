"""The reference verifier gives the Rust verifier's verdict on freshly generated proofs."""

import itertools
import math
import subprocess
from pathlib import Path

import pytest
from zkpot_reference.benchmark_table import build_code_table, build_input_table
from zkpot_reference.errors import VerificationError
from zkpot_reference.forest_layout import ForestLayout
from zkpot_reference.forest_v3 import ForestSumcheckV3
from zkpot_reference.group import IDENTITY, ORDER, combine_points, decode_point, derive_generator
from zkpot_reference.network_inputs import list_input_columns
from zkpot_reference.opening import check_hint
from zkpot_reference.schema import FEATURE_OFFSET, MISSING_CODE, OTHER_CATEGORY_CODE
from zkpot_reference.shapes import ForestShape
from zkpot_reference.transcript import Transcript
from zkpot_reference.verifier import read_vector, verify_proof

REPOSITORY = Path(__file__).parent.parent
STORED_VECTORS = REPOSITORY / "crates/zkpot-proof/tests/vectors"
VERSIONS = ["v1", "v2", "v3"]
PROOF_KINDS = [*VERSIONS, "forest", "forest-v3"]


@pytest.fixture(scope="session")
def output_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("vectors")
    command = "cargo run --quiet --release --example write_test_vectors --"
    subprocess.run([*command.split(), directory], cwd=REPOSITORY, check=True)
    return directory


@pytest.fixture(params=PROOF_KINDS)
def vector_directory(output_directory, request):
    return output_directory / request.param


def get_verdict(directory):
    try:
        verify_proof(*read_vector(directory))
    except VerificationError:
        return "invalid"
    return "valid"


@pytest.mark.parametrize("expected", ["valid", "invalid"])
def test_verdicts_agree(vector_directory, expected):
    verdicts = {path.name: get_verdict(path) for path in (vector_directory / expected).iterdir()}
    assert verdicts
    assert verdicts == dict.fromkeys(verdicts, expected)


@pytest.mark.parametrize("version", VERSIONS)
def test_valid_vectors_cover_every_depth(output_directory, version):
    paths = (output_directory / version / "valid").iterdir()
    statements = [read_vector(path)[1] for path in paths]
    assert {len(statement.shape.hidden_widths) for statement in statements} == {0, 1, 2, 3}


@pytest.mark.parametrize("version", ["v2", "v3"])
def test_valid_vectors_cover_every_set_of_input_options(output_directory, version):
    paths = (output_directory / version / "valid").iterdir()
    statements = [read_vector(path)[1] for path in paths]
    assert len({statement.shape.input_options for statement in statements}) == 8


def test_forest_score_depends_on_missing_codes_and_categories(output_directory):
    benchmark, statement, _ = read_vector(output_directory / "forest/valid/categorical")
    rows = [[cell + FEATURE_OFFSET for cell in row] for row in benchmark.rows]
    assert {row[2] for row in rows} == {0, 1, 2, OTHER_CATEGORY_CODE, MISSING_CODE}
    assert MISSING_CODE in {row[0] for row in rows}

    def predict_label(row):
        """Follows the tree in `write_test_vectors.rs`."""
        if row[2] in (0, OTHER_CATEGORY_CODE, MISSING_CODE):
            return row[0] <= 7001 or row[0] == MISSING_CODE
        return row[2] != 1

    labels = list(itertools.compress(benchmark.labels, map(predict_label, rows)))
    assert statement.true_positives == labels.count(1)
    assert statement.false_positives == labels.count(0)


@pytest.mark.parametrize("kind", PROOF_KINDS)
def test_stored_vector_is_valid(kind):
    assert get_verdict(STORED_VECTORS / kind) == "valid"


def test_incorrect_feature_sum_is_rejected(output_directory):
    with pytest.raises(VerificationError, match="feature sum 0 is 0"):
        verify_proof(*read_vector(output_directory / "v2/invalid/element-after-the-rows"))


@pytest.mark.parametrize(("name", "index"), [(b"G", 1), (b"U", 0), (b"H", 0)])
def test_generators_match_the_specification(name, index):
    assert derive_generator(name, index).hex() in (REPOSITORY / "docs/proof.md").read_text()


def test_point_with_bit_255_is_rejected():
    encoding = derive_generator(b"H")
    with pytest.raises(VerificationError, match="not a canonical point"):
        decode_point(encoding[:-1] + bytes([encoding[-1] | 0x80]))


@pytest.mark.parametrize(
    ("hint_length", "index"), [(128, 0), (128, 1), (128, 64), (128, 127), (64, 0), (64, 63)]
)
def test_incorrect_hint_point_is_rejected(hint_length, index):
    fold = [1] * hint_length
    hint = [derive_generator(b"G", j) for j in range(hint_length)]
    check_hint(hint, fold)
    hint[index] = IDENTITY
    with pytest.raises(VerificationError, match=f"hint point {index} is"):
        check_hint(hint, fold)


def build_table(directory):
    benchmark, statement, _ = read_vector(directory)
    if isinstance(statement.shape, ForestShape):
        return build_code_table(benchmark)
    options = statement.shape.input_options
    return build_input_table(benchmark, options, list_input_columns(benchmark, options))


@pytest.mark.parametrize("kind", ["v3", "forest-v3"])
def test_stored_table_follows_from_the_rows(kind):
    directory = STORED_VECTORS / kind
    assert build_table(directory).encode() == (directory / "table.bin").read_bytes()


@pytest.mark.parametrize("name", ["v3/valid/many-rows", "forest-v3/valid/table-blocks"])
def test_table_with_several_points_per_series_follows_from_the_rows(output_directory, name):
    table = build_table(output_directory / name)
    assert table.stride_variable_count > 0
    assert table.encode() == (output_directory / name / "table.bin").read_bytes()


@pytest.mark.parametrize("kind", ["v3", "forest-v3"])
@pytest.mark.parametrize("index", [0, 62])
def test_incorrect_hint_that_satisfies_the_final_equation_is_rejected(kind, index):
    """No challenge follows the hint of version 3, so errors in two of its points can cancel."""
    benchmark, statement, proof = read_vector(STORED_VECTORS / kind)
    lines = (STORED_VECTORS / kind / "challenges.txt").read_text().splitlines()
    challenges = {
        name: int.from_bytes(bytes.fromhex(value), "little")
        for name, value in map(str.split, lines)
    }
    hint_offset = len(proof) - 64 * 32
    hint = [decode_point(proof[start : start + 32]) for start in range(hint_offset, len(proof), 32)]
    for j, sign in [(index, 1), (63, -1)]:
        fold = math.prod(challenges[f"q_{k}"] for k in range(6) if j >> k & 1)
        error = sign * pow(fold, -1, ORDER)
        hint[j] = combine_points([(1, hint[j]), (error, derive_generator(b"H"))])
    with pytest.raises(VerificationError, match=f"hint point {index} is"):
        verify_proof(benchmark, statement, proof[:hint_offset] + b"".join(hint))


def test_level_with_a_zero_norm_is_rejected(monkeypatch):
    benchmark, statement, proof = read_vector(STORED_VECTORS / "forest-v3")
    transcript = Transcript(benchmark, statement, proof)
    monkeypatch.setattr(transcript, "draw_challenge", lambda: ORDER - 1)
    layout = ForestLayout(statement.shape, len(benchmark.rows), table_variable_count=12)
    with pytest.raises(VerificationError, match="norms is 0"):
        ForestSumcheckV3(transcript, benchmark, layout).reduce_level()
