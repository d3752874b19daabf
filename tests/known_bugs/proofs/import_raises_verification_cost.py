"""`model import` cuts one deep tree although that raises the forest's verification cost from 89 to 242, so that a
consortium with `max_verification_cost = 128` refuses a forest that it would admit uncut.

In the control, the deep tree tests a new column at each level, so it cannot be cut.
"""

import numpy as np
from harness import Consortium, run_scenario_script

FEATURE_COUNT, ROW_COUNT, TREE_COUNT, MAX_COST = 100, 600, 1100, 128


def format_tree(splits, leaf_values):
    """Each of `splits` is (feature, threshold, left child, right child), and leaf `k` is the child `~k`."""
    features, thresholds, left_children, right_children = zip(*splits, strict=False)
    fields = {
        "num_leaves": [len(leaf_values)], "num_cat": [0], "split_feature": features, "threshold": thresholds,
        "decision_type": [2] * len(splits), "left_child": left_children, "right_child": right_children,
        "leaf_value": leaf_values, "is_linear": [0], "shrinkage": [1],
    }  # fmt: skip
    return "".join(f"{key}={' '.join(map(str, values))}\n" for key, values in fields.items())


def write_lightgbm_model(path, names, deep_feature_count):
    generator = np.random.default_rng(2)
    chain = [(level % deep_feature_count, level // deep_feature_count + 0.5, ~level, level + 1) for level in range(80)]
    chain[-1] = (*chain[-1][:3], ~80)

    def get_child(index):
        return index if index < 255 else ~(index - 255)

    balanced = [
        (k % FEATURE_COUNT, k // FEATURE_COUNT + 9.5, get_child(2 * k + 1), get_child(2 * k + 2)) for k in range(255)
    ]
    trees = [format_tree([(0, 9.5, ~0, ~1)], [-5, 5])]
    trees += [format_tree(splits, generator.normal(0, 0.1, len(splits) + 1)) for splits in (chain, balanced)]
    trees += [format_tree([(k % FEATURE_COUNT, 4.5, ~0, ~1)], [-0.001, 0.001]) for k in range(TREE_COUNT - 3)]
    header = (
        f"tree\nversion=v4\nnum_class=1\nnum_tree_per_iteration=1\nlabel_index=0\nmax_feature_idx={FEATURE_COUNT - 1}\n"
        f"objective=binary sigmoid:1\nfeature_names={' '.join(names)}\nfeature_infos={' '.join(['[0:19]'] * FEATURE_COUNT)}\n\n"
    )
    path.write_text(
        header + "".join(f"Tree={index}\n{tree}\n\n" for index, tree in enumerate(trees)) + "end of trees\n"
    )


def run_scenario(consortium: Consortium, is_control: bool) -> tuple[bool, str]:
    names = [f"f{index}" for index in range(FEATURE_COUNT)]
    rows = np.random.default_rng(1).integers(0, 20, (ROW_COUNT, FEATURE_COUNT))
    table, header = np.column_stack([rows, rows[:, 0] > 9]), ",".join([*names, "label"])
    np.savetxt(consortium.directory / "public.csv", table, "%d", ",", header=header, comments="")
    consortium.run_command("benchmark create public.csv --label-column label --output public.zkb")
    consortium.create_genesis(1, 1, 3600, f"max_verification_cost = {MAX_COST}", start_delay_seconds=0)
    consortium.create_client("bank-0", settings='benchmarks = ["public.zkb"]')
    write_lightgbm_model(consortium.directory / "model.txt", names, 80 if is_control else 40)
    report = consortium.run_command("model import model.txt --benchmark public.zkb --output model.zkm")
    exit_status, _ = consortium.try_command("prove --config bank-0.toml --model model.zkm --round 1 --output proof.zks")
    shape = "{tree_count}x{leaf_count}d{depth}".format(**report["forest"])
    summary = (
        f"{TREE_COUNT} trees, of which one has 80 levels, were imported as {shape} with the cost {report['verification_cost']} "
        f"and a proof of {report['proof']['length']} bytes; under the limit {MAX_COST}, `prove` exited with status {exit_status}"
    )
    return exit_status != 0 and report["verification_cost"] > MAX_COST, summary


run_scenario_script(run_scenario)
