"""Code that uses no table runs as it would without this package."""

import sys

import pytest
from harness import output


@pytest.mark.parametrize("imports", ["torch, fairfetch", "fairfetch.torch, torch"])
def test_a_subclass_of_tensor_can_be_made_of_a_list(imports):
    program = f"import {imports}\nclass Metres(torch.Tensor): pass\nprint(Metres([1.5]))"
    assert output(sys.executable, "-c", program) == "Metres([1.5000])\n"
