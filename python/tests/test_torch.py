"""A PyTorch network."""

import torch
from conftest import generate_rows, split_labels
from zkpot import Model


def test_network_gets_a_receipt_and_stays_in_training_mode(devnet, benchmark, benchmark_rows):
    def to_tensor(frame):
        return torch.tensor(frame.to_numpy(), dtype=torch.float32)

    torch.manual_seed(0)
    nn = torch.nn
    layers = nn.BatchNorm1d(4), nn.Linear(4, 8), nn.ReLU(), nn.Dropout(0.1), nn.Linear(8, 1)
    network = nn.Sequential(*layers)
    features, labels = map(to_tensor, split_labels(generate_rows(1000, seed=1)))
    optimizer = torch.optim.Adam(network.parameters(), lr=0.05)
    for _ in range(100):
        optimizer.zero_grad()
        nn.BCEWithLogitsLoss()(network(features)[:, 0], labels).backward()
        optimizer.step()

    model = Model.from_estimator(network, benchmark, input_columns=benchmark.feature_names)
    assert network.training
    logits = network.eval()(to_tensor(benchmark_rows[benchmark.feature_names]))
    assert (model.predict(benchmark) != (logits[:, 0] >= 0).numpy()).mean() < 0.01
    assert model.report["accuracy"] > 0.9
    assert model.report["estimator"]["benchmark"]["changed_row_count"] < 20
    assert devnet.open_bank().submit(model).signature_count >= 3
