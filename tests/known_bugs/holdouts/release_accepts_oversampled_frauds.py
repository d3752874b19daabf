"""`benchmark release` accepts a holdout whose frauds are all public, if those were oversampled.

The public benchmark has each of its 18 frauds twice. The holdout has new negative rows, and those frauds.
Expected: a command refuses it. With --control, the frauds are new too.
"""

import random

from consortium import PUBLIC_SCHEDULE, run_scenario
from curators import list_results

HEADER = "f0,f1,f2,f3,f4,f5,label\n"


def generate_lines(row_count, label, seed):
    generator = random.Random(seed)
    return ["".join(f"{generator.gauss(label / 2, 1):.3f}," for _ in range(6)) + f"{label}\n" for _ in range(row_count)]


def check_scenario(consortium, is_control):
    for path in consortium.directory.glob("public.*"):
        path.unlink()
    frauds, negatives = generate_lines(18, 1, seed=1), generate_lines(1982, 0, seed=2)
    tables = {
        "public": frauds * 2 + negatives,
        "holdout": generate_lines(18, 1, seed=3 if is_control else 1) + generate_lines(1982, 0, seed=4),
        "training": frauds * 200 + negatives + generate_lines(20000, 0, seed=5),
    }
    for name, lines in tables.items():
        random.Random(name).shuffle(lines)
        (consortium.directory / f"{name}.csv").write_text("".join([HEADER, *lines]))
    consortium.run_command("benchmark create public.csv --label-column label --output public.zkb")
    exit_status, report = consortium.try_command(
        "benchmark create holdout.csv --schema-from public.zkb --holdout --output holdout.zkb"
    )
    if exit_status != 0:
        return False, f"the holdout was refused: {report}"
    consortium.run_command("model train training.csv --benchmark public.zkb --trees 30 --output model.zkm")
    consortium.launch(
        6,
        PUBLIC_SCHEDULE
        + (
            f'[[benchmarks]]\nfirst_round = 4\nevaluation = "holdout"\ncutoff_round = 2\n'
            f'curator = "{consortium.create_client("curator")}"\ndigest = "{report["digest"]}"\n'
        ),
    )
    consortium.run_command("model register model.zkm --config bank.toml")
    print(consortium.try_command("curator check holdout.csv --config curator.toml --schema-from public.zkb"))
    exit_status, report = consortium.try_command("benchmark release holdout.zkb --config curator.toml --wait")
    if exit_status != 0:
        return False, f"the release was refused: {report}"
    consortium.sleep_until_open(4)
    consortium.start_process("agent", "agent --config bank.toml --model model.zkm")
    results = list_results(consortium.fetch_record(5)) + list_results(consortium.fetch_record(6))
    assert results, "the agent submitted in neither round"
    return any(reward for *_, reward in results), f"a forest fitted to the public frauds got {results}"


run_scenario(check_scenario, 30480)
