"""Code that uses no table runs as it would without this package."""

import sys

import pytest
from harness import output


@pytest.mark.parametrize("imports", ["torch, fairfetch", "fairfetch.torch, torch"])
def test_a_subclass_of_tensor_can_be_made_of_a_list(imports):
    program = f"import {imports}\nclass Metres(torch.Tensor): pass\nprint(Metres([1.5]))"
    assert output(sys.executable, "-c", program) == "Metres([1.5000])\n"


def test_a_pytorch_under_which_tables_would_learn_wrongly_is_refused():
    program = "import torch\ntorch.__version__ = '2.4.1+cpu'\n"
    program += "try: import fairfetch.torch\nexcept ImportError as error: print(error)"
    assert "needs PyTorch 2.5 or later" in output(sys.executable, "-c", program)


PATCHES = """
import sys, torch, torch.distributed.checkpoint.state_dict, torch.optim.swa_utils

def members():
    modules = [x for name, x in list(sys.modules.items()) if name.partition(".")[0] == "torch"]
    found = [each for module in modules for each in list(vars(module).values())]
    owners = modules + [each for each in found if type(each) is type]
    return {(id(x), name): value for x in owners for name, value in list(vars(x).items())}

def hooks():
    tables = (x for (_, name), x in before.items() if str(name).startswith("_global_"))
    return [len(each) for each in tables if isinstance(each, dict)]

before = members()
counts = hooks()
import fairfetch.torch
after = members()
assert hooks() == counts
print([key[1] for key, value in before.items() if callable(value) and after[key] is not value])
"""


def test_the_import_replaces_no_function_of_pytorchs_and_adds_no_hook():
    assert output(sys.executable, "-c", PATCHES) == "[]\n"


OTHER_CODE = """
import dataclasses, os, sys, tempfile, numpy as np, torch
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

if sys.argv[1] == "beside":
    import fairfetch.torch as far
    rows = far.Embedding(np.zeros((2, 2), "f4"), lr=1)
    rows(torch.tensor([1])).sum().backward()
    trainer = far.SGD(far.Embedding(np.zeros((2, 2), "f4")))

@dataclasses.dataclass(init=False)
class Unhashable(torch.optim.Adam):
    pass

class Registered:
    def __init_subclass__(cls, name):
        print(name)

class Scaler(torch.amp.GradScaler, Registered, name="scaler"):
    pass

torch.manual_seed(1)
os.environ["GLOO_SOCKET_IFNAME"] = "lo"
with tempfile.TemporaryDirectory() as folder:
    torch.distributed.init_process_group("gloo", f"file://{folder}/group", rank=0, world_size=1)
    layers = torch.nn.Sequential(torch.nn.Embedding(3, 2), torch.nn.Linear(2, 1))
    model = torch.nn.parallel.DistributedDataParallel(module=layers)
    optimizer, scaler, ids = Unhashable(model.parameters()), Scaler("cpu"), torch.tensor([1])
    mean = torch.optim.swa_utils.AveragedModel(layers)
    for _ in range(2):
        optimizer.zero_grad()
        scaler.scale(outputs=model(ids).sum()).backward()
        scaler.step(optimizer)
        scaler.update()
        mean.update_parameters(model=layers)
    weights, state = get_state_dict(model, optimizer)
    set_state_dict(model, optimizer, model_state_dict=weights, optim_state_dict=state)
    print(weights, state, mean(ids), len(set(sys.modules.values())) > 0)
    torch.distributed.destroy_process_group()

def count_graphs(graph, _):
    print("a graph")
    return graph

print(torch.compile(lambda: torch.nn.Sequential(*layers)(ids) + 1, backend=count_graphs)())
torch.compile(optimizer.step, backend=count_graphs)()
"""


def test_a_model_without_tables_trains_beside_one_with_them_as_it_does_alone():
    alone, beside = (output(sys.executable, "-c", OTHER_CODE, x) for x in ("alone", "beside"))
    assert alone == beside and "a graph" in alone


def test_a_programs_very_first_step_by_an_lr_is_refused_if_it_is_scaled():
    program = """
import numpy, pytest, torch, fairfetch.torch
scaler, model = torch.amp.GradScaler("cpu"), fairfetch.torch.Embedding(numpy.zeros((2, 2)))
model.lr = 1
with pytest.raises(RuntimeError, match="GradScaler"):
    scaler.scale(model(torch.tensor([1])).sum()).backward()
assert not model.table.any()
"""
    output(sys.executable, "-c", program)
