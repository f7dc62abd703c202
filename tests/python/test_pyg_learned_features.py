"""A feature that is being learned refuses the ids that any other does."""

import pytest
import torch

from fairfetch.pyg import FeatureStore


@pytest.mark.parametrize("learns", [False, True])
def test_a_negative_id_is_neither_read_nor_written(learns):
    rows, ids = torch.zeros(3, 2, requires_grad=learns), torch.tensor([0, -1])
    store = FeatureStore({"x": rows})
    with pytest.raises(IndexError):
        store.get_tensor(None, "x", ids)
    with pytest.raises(IndexError):
        store.put_tensor(torch.ones(2, 2), None, "x", ids)
    assert store.get_tensor(None, "x", ids[:1]).requires_grad == learns and not rows.any()
