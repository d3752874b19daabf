"""Writes ../fixtures/trees: generated rows, a small model of each format, and its predictions."""

import gzip
import json
import tempfile
from functools import partial
from pathlib import Path

from sklearn.ensemble import RandomForestClassifier
from tree_recipes import (
    THRESHOLD,
    Recipe,
    export_catboost,
    export_converted,
    export_lightgbm,
    export_pipeline,
    export_random_graph,
    export_xgboost,
)
from tree_tables import generate_table

DIRECTORY = Path(__file__).parent.parent / "fixtures" / "trees"
ROW_COUNT = 300

RECIPES: dict[str, Recipe] = {
    "lightgbm.txt": partial(
        export_lightgbm, n_estimators=4, num_leaves=12, learning_rate=0.6, zero_as_missing=True
    ),
    "xgboost.json": partial(export_xgboost, n_estimators=3, max_depth=4, learning_rate=0.8),
    "catboost.json": partial(export_catboost, iterations=8, depth=3),
    "catboost_depthwise.json": partial(
        export_catboost, iterations=4, depth=3, grow_policy="Depthwise"
    ),
    "pipeline.onnx": partial(
        export_pipeline,
        create_classifier=partial(RandomForestClassifier, 4, max_depth=5, random_state=0),
    ),
    "lightgbm.onnx": partial(export_converted, library="lightgbm", tree_count=6),
    "opset_5.onnx": partial(export_random_graph, is_opset_5=True),
}


def main() -> None:
    table = generate_table(0)
    table.benchmark = table.benchmark[:ROW_COUNT]
    DIRECTORY.mkdir(exist_ok=True)
    table.benchmark.to_csv(DIRECTORY / "rows.csv", index=False)
    expectations = {}
    for name, recipe in RECIPES.items():
        with tempfile.TemporaryDirectory() as directory:
            export = recipe(table, Path(directory) / "model")
        content = export.content
        if name.startswith("catboost"):
            model = json.loads(gzip.decompress(content))
            # The rest describes the training run and its machine.
            information = model["model_info"]
            parameters = {"loss_function": information["params"]["loss_function"]}
            model["model_info"] = {
                "class_params": information["class_params"],
                "params": parameters,
            }
            content = json.dumps(model).encode()
        (DIRECTORY / name).write_bytes(content)
        expectations[name] = {
            "input_columns": export.arguments[1].split(",") if export.arguments else [],
            "default": "".join(str(int(label)) for label in export.predictions),
            "threshold": "".join(str(int(label)) for label in export.probabilities >= THRESHOLD),
        }
    (DIRECTORY / "expected.json").write_text(json.dumps(expectations, indent=1) + "\n")


if __name__ == "__main__":
    main()
