"""Plants a bug in each whole program's local variant, and sees that the program's check fails."""

import contextlib

import columnar
import graph
import graph_kernels
import numpy as np
import program
import pytest
import serving
import testbed
import timing
import training


@pytest.fixture
def expect_wrong(tmp_path):
    """Makes the program, calls `plant` with it and its local variant, and then runs that."""
    with contextlib.ExitStack() as lifetime:

        def run(kind, plant, message):
            made = kind(program.Settings(0.002, 1), testbed.Testbed(1, tmp_path, lifetime))
            variant = made.variants()[0](made)
            plant(made, variant)
            with pytest.raises(program.WrongResult, match=message):
                timing.time_run(made, variant)

        yield run


def test_serving_sees_one_wrong_row(expect_wrong):
    def plant(made, variant):
        made.rows[made.fused(made.requests[3][-1])[0, -1]] = made.rows[0]

    expect_wrong(serving.Serving, plant, "a score differs")


def test_training_sees_steps_that_other_processes_miss(expect_wrong):
    def plant(made, variant):
        variant.tables = made.tables(made.rows.copy())

    expect_wrong(training.Training, plant, "losses")


@pytest.mark.parametrize("steps, change, message", [(0, 1, "further"), (1, 0, "one step")])
def test_training_sees_one_wrong_row_in_the_checkpoint(expect_wrong, steps, change, message):
    def plant(made, variant):
        row, read = np.argmax(made._steps_of_row == steps), variant.checkpoint

        def checkpoint():
            rows, sums = read()
            rows[row] = made.rows[row] + change * 1e-6
            return rows, sums

        variant.checkpoint = checkpoint

    expect_wrong(training.Training, plant, message)


def test_graph_sees_one_wrong_feature(expect_wrong):
    def plant(made, variant):
        variant.features = made.features.copy()
        variant.features[made.seeds[-1][-1], -1] += 1

    expect_wrong(graph.Graph, plant, "features differ")


def test_graph_sees_features_in_another_order(expect_wrong, monkeypatch):
    right = graph.feature_sum
    monkeypatch.setattr(graph, "feature_sum", lambda features: right(features[::-1]))
    expect_wrong(graph.Graph, lambda made, variant: None, "features differ")


def test_graph_sees_a_sampler_that_takes_the_first_edges(expect_wrong, monkeypatch):
    def first_edges(low, high, fanout, rng):
        return low + np.arange(fanout)[:, None]

    def plant(made, variant):
        def samples():
            for seeds in made.seeds:
                found = graph_kernels.sample(made.csr, seeds, graph.FANOUTS, None)
                yield graph.Sample(*found, graph.feature_sum(made.features[found[0]]))

        variant.samples = samples

    monkeypatch.setattr(graph_kernels, "_distinct_edges", first_edges)
    expect_wrong(graph.Graph, plant, "leans")


def test_graph_sees_walks_that_ignore_weights(expect_wrong):
    def plant(made, variant):
        variant.csr = made.csr._replace(weights=np.ones_like(made.csr.weights))

    expect_wrong(graph.Graph, plant, "weights come to")


@pytest.mark.parametrize(
    "kernel, spoil, message",
    [
        ("_has_edges", np.zeros_like, "near steps come to"),
        ("weighted_walks", lambda walks: np.insert(walks[:, :-1], 1, 0, 1), "false edge"),
        ("bfs", lambda depths: np.append(depths[:-1], depths[-1] + 1), "depth"),
        ("pagerank", lambda ranks: np.append(ranks[:-1], ranks[-1] * 1.01), "rank"),
    ],
)
def test_graph_sees_a_wrong_kernel(expect_wrong, monkeypatch, kernel, spoil, message):
    right = getattr(graph_kernels, kernel)
    monkeypatch.setattr(graph_kernels, kernel, lambda *arguments: spoil(right(*arguments)))
    expect_wrong(graph.Graph, lambda made, variant: None, message)


def test_columnar_sees_a_file_left_out(expect_wrong):
    expect_wrong(columnar.Columnar, lambda made, _: made.sales.files.pop(0), "another answer")
