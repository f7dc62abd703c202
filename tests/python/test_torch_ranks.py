"""Under DistributedDataParallel a shared table learns what PyTorch's weights would."""

import contextlib
import copy
import datetime
import itertools
import multiprocessing
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from harness import FAIRFETCH, output
from test_torch_passes import ROWS, WIDTH, checkpointed, plainly, reentrant, store
from torch import distributed
from torch.distributed._composable import replicate
from torch.distributed.algorithms.ddp_comm_hooks import debugging_hooks, default_hooks
from torch.distributed.checkpoint import state_dict as helpers
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard
from torch.nn.parallel import DistributedDataParallel
from watched_steps import watch_steps

import fairfetch
from fairfetch.torch import Embedding, as_tensor

RANKS = 3
names = map("table{}".format, itertools.count())


def join(ranks, count, meeting):
    global job
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    rank, limit = ranks.get(), datetime.timedelta(seconds=100)
    distributed.init_process_group("gloo", f"file://{meeting}", limit, count, rank)
    job = fairfetch.Job(node=rank % 2)


def together(check, options):
    distributed.barrier()  # So each process takes one of the calls.
    try:
        check(distributed.get_rank(), **options)
    except pytest.fail.Exception as failure:  # It would end the process, and the pool would hang.
        raise AssertionError(str(failure)) from failure


@contextlib.contextmanager
def started_ranks(count, folder):
    context = multiprocessing.get_context("spawn")
    ranks = context.SimpleQueue()
    for rank in range(count):
        ranks.put(rank)
    with context.Pool(count, join, (ranks, count, folder / "meeting")) as pool:
        yield lambda check, **options: pool.starmap(together, [(check, options)] * count, 1)


@pytest.fixture(scope="module")
def in_each_rank(tmp_path_factory):
    with started_ranks(RANKS, tmp_path_factory.mktemp("ranks")) as run:
        yield run


def shared(weights):
    name = next(names)
    if distributed.get_rank() == 0:
        store(job, weights, name)
    distributed.barrier()
    return job.table(name)


def average_by_hand(rank):
    module = Embedding(shared(torch.ones(4, 2)))
    optimizer = fairfetch.torch.SGD(module, lr=1)
    module(torch.tensor([1])).sum().backward()
    with pytest.raises(RuntimeError, match="gradient of `table_switch`"):
        for each in module.parameters():
            distributed.all_reduce(each.grad)
        optimizer.step()
    assert (module.table[:] == 1).all()


def test_ranks_that_average_gradients_themselves_are_refused_before_a_step(in_each_rank):
    in_each_rank(average_by_hand)


class Model(torch.nn.Module):
    def __init__(self, items, call=plainly):
        super().__init__()
        torch.manual_seed(2)
        self.items, self.head, self.call = items, torch.nn.Linear(WIDTH, 1), call

    def forward(self, ids):
        def tower(x):
            return x if ids is None else (self.items(ids) * x).tanh()

        return self.head(self.call(tower, torch.ones(WIDTH, requires_grad=True))).square().mean()


def train_beside_pytorch(
    rank, adagrad=False, call=plainly, passes=1, idle=None, run=lambda model: model, **options
):
    torch.manual_seed(1)
    weights = torch.randn(ROWS, WIDTH)
    near = torch.nn.Embedding.from_pretrained(weights.clone(), freeze=False)
    sums = shared(0 * weights) if adagrad else None
    far = Embedding(shared(weights), lr=0.1, adagrad=sums)
    models = [DistributedDataParallel(Model(each, call), **options) for each in (near, far)]
    kind = torch.optim.Adagrad if adagrad else torch.optim.SGD
    optimizers = [kind(each.parameters(), lr=0.1) for each in models]
    torch.manual_seed(rank)
    for step in range(4):
        batches = [None if rank == idle else each for each in torch.randint(9, (passes, 3 + rank))]
        for model, optimizer in zip(models, optimizers):
            if passes > 1:  # As at the end of an epoch, a gradient is dropped.
                with model.no_sync():
                    model(batches[0]).backward()
            optimizer.zero_grad(set_to_none=step % 2 == 0)
            for ids in batches[1:]:
                with model.no_sync():
                    run(model)(ids).backward()
            loss = run(model)(batches[0])
            with torch.no_grad():
                model(batches[0])
            loss.backward()
            optimizer.step()
        torch.testing.assert_close(far(torch.arange(ROWS)), near.weight, rtol=1e-4, atol=1e-4)


def by_forward(model):
    return model.forward


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"adagrad": True},
        {"adagrad": True, "passes": 3},
        {"passes": 2, "gradient_as_bucket_view": True},
        {"passes": 2, "run": by_forward},
        {"call": checkpointed},
        {"call": reentrant, "adagrad": True},
        {"static_graph": True},
        {"idle": 0, "find_unused_parameters": True},
    ],
    ids=lambda options: "-".join(options),
)
def test_a_table_takes_pytorchs_steps(in_each_rank, options):
    in_each_rank(train_beside_pytorch, **options)


def optimize_beside_pytorch(rank, idle=None, compiled=False, **options):
    torch.manual_seed(1)
    weights = torch.randn(ROWS, WIDTH)
    near = torch.nn.Embedding.from_pretrained(weights.clone(), freeze=False)
    far = Embedding(shared(weights))
    models = [DistributedDataParallel(Model(each), **options) for each in (near, far)]
    if compiled:
        models[1] = torch.compile(models[1], backend="aot_eager")
    optimizers = [[torch.optim.Adagrad(each.parameters(), 0.1, 0.5)] for each in models]
    optimizers[1].append(fairfetch.torch.Adagrad([far], 0.1, 0.5))
    scalers = [torch.amp.GradScaler("cpu") for _ in models]
    clips = torch.nn.utils.clip_grad_norm_, fairfetch.torch.clip_grad_norm_
    torch.manual_seed(rank)
    for step in range(4):
        batches = [None if rank == idle else each for each in torch.randint(9, (3, 3 + rank))]
        overflow = 1e38 if (step, rank) == (1, 2) else 1
        for model, own, scaler, clip in zip(models, optimizers, scalers, clips):
            model.zero_grad(set_to_none=step % 2 == 0)
            with model.no_sync():
                scaler.scale(model(batches[0]) * overflow).backward()
            for ids in batches[1:]:
                scaler.scale(model(ids)).backward()
            for each in own:
                scaler.unscale_(each)
            clip(model.parameters(), 0.01)
            for each in own:
                scaler.step(each)
            scaler.update()
        torch.testing.assert_close(far(torch.arange(ROWS)), near.weight, rtol=1e-4, atol=1e-4)
    assert not torch.equal(near.weight, weights) and scalers[1].get_scale() == 2**15


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"gradient_as_bucket_view": True},
        {"idle": 0, "find_unused_parameters": True},
        {"compiled": True},
    ],
    ids=lambda options: "-".join(options),
)
def test_an_optimizer_takes_pytorchs_steps(in_each_rank, options):
    in_each_rank(optimize_beside_pytorch, **options)


def zeros(**options):
    return Embedding(shared(torch.zeros(ROWS, WIDTH)), **options)


def step(model):
    model(torch.tensor([1])).sum().backward()


def keep_frozen(rank):
    for far in zeros(lr=1).requires_grad_(False), zeros().requires_grad_(False):
        model = DistributedDataParallel(Model(far))
        for _ in range(3):
            step(model)
        assert not far.table[:].any()


def stop_once_frozen(rank):
    whole = Model(far := zeros())
    model = DistributedDataParallel(whole, find_unused_parameters=True)
    optimizer, rows = fairfetch.torch.SGD(model, lr=1), []
    for _ in range(6):
        model.zero_grad()
        step(model)
        optimizer.step()
        rows.append(far.requires_grad_(False).table[1].tolist())
    assert any(rows[0]) and rows == rows[:1] * 6


def learn_in_eval_mode(rank):
    model = DistributedDataParallel(far := zeros())
    optimizer = fairfetch.torch.SGD(model, lr=1)
    for _ in range(3):
        model.zero_grad()
        step(model)
        optimizer.step()
        far.eval()
    assert far.table[1][0] == pytest.approx(-3)


class Both(torch.nn.ModuleList):
    def forward(self, ids):
        return self[0](ids) + self[1](ids + 1)


def keep_each_modules_gradient_for_its_optimizer(rank):
    table = zeros().table
    model = DistributedDataParallel(Both([Embedding(table), Embedding(table)]))
    optimizers = [fairfetch.torch.SGD(each, lr) for each, lr in zip(model.module, (1, 2))]
    step(model)
    for each in optimizers:
        each.step()
    assert table[:3][:, 0].tolist() == pytest.approx([0, -1, -2])


def refuse_what_needs_the_other_ranks_rows(rank):
    model = DistributedDataParallel(far := zeros())
    optimizer = fairfetch.torch.SGD(model, lr=1)
    step(model)
    with pytest.raises(RuntimeError, match="only a part"):
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
    if rank == 1:
        step(far)
    for call in optimizer.step, lambda: fairfetch.torch.clip_grad_norm_(model, 1):
        with pytest.raises(RuntimeError, match="hasn't averaged"):
            call()
    far.table_switch.register_post_accumulate_grad_hook(lambda _: optimizer.step())
    with pytest.raises(RuntimeError, match="before their backward pass has ended"):
        step(model)
    assert not far.table[:].any()


def step_alone_or_in_a_group(rank):
    far = zeros(lr=1)
    step(model := DistributedDataParallel(far))
    step(copy.copy(model))
    group = distributed.new_group([1, 2])
    step(far if rank == 0 else DistributedDataParallel(far, process_group=group))
    distributed.barrier()
    assert far.table[1][0] == pytest.approx(-4)


def count_steps_while_a_server_restarts(rank):
    def restart():
        for verb in "stop", "start":
            output(FAIRFETCH, "cluster", verb, "server", 1)

    model, steps, goes_on = DistributedDataParallel(zeros(lr=RANKS)), 0, [True]
    with ThreadPoolExecutor(1) as operator:
        fault = operator.submit(restart if rank == 0 else int)
        while goes_on[0]:
            rows = model(torch.arange(ROWS))
            assert torch.allclose(rows, torch.tensor(-1.0 * RANKS * steps), rtol=0, atol=0.5)
            rows.sum().backward()
            steps, goes_on = steps + 1, [not fault.done() or steps < 3]
            distributed.broadcast_object_list(goes_on, 0)
        fault.result()


def keep_tables_of_their_own(rank):
    far = copy.deepcopy(zeros(lr=1))
    with pytest.raises(RuntimeError, match="same tables"):
        step(DistributedDataParallel(Model(far)))
    model = Model(far)
    ignore = DistributedDataParallel._set_params_and_buffers_to_ignore_for_model
    ignore(model, ["items.table_switch"])
    step(DistributedDataParallel(model))
    assert far.table[1].all()


def fail_together(rank):
    model = DistributedDataParallel(far := zeros(lr=1))
    with pytest.raises(RuntimeError, match="isn't finite"):
        (model(torch.tensor([rank])).sum() / rank).backward()
    step(model)
    assert far.table[:3][:, 0].tolist() == pytest.approx([0, -1, 0])
    far.adagrad = shared(torch.zeros(ROWS, 1))
    if rank == 1:
        far.adagrad._element_to_write = None
    with pytest.raises(TypeError) if rank == 1 else pytest.raises(RuntimeError, match="rank 1"):
        step(model)


def load_through_the_wrapper(rank):
    model = DistributedDataParallel(Model(far := zeros()))
    for value, is_full in enumerate([False, True], 1):
        state = {key: 0 * each + value for key, each in helpers.get_model_state_dict(model).items()}
        options = helpers.StateDictOptions(full_state_dict=is_full, broadcast_from_rank0=is_full)
        helpers.set_model_state_dict(model, {} if is_full and rank else state, options=options)
        assert (far.table[:] == value).all()
        distributed.barrier()


def doubt_together(rank):
    def fail(*_):
        raise fairfetch.Error(fairfetch.Status.UNAVAILABLE, "the agent is away")

    faults = (
        lambda patch: patch.setattr(fairfetch._core.abi.lib, "ff_step_bags", fail),
        lambda patch: watch_steps(patch, after_end=lambda: fairfetch.Status.WRITE_UNKNOWN),
    )
    for lr, fault in itertools.product([1, None], faults):
        model = DistributedDataParallel(zeros(lr=lr))
        finish = int if lr else fairfetch.torch.SGD(model).step
        with pytest.MonkeyPatch.context() as patch, pytest.raises(fairfetch.Error) as raised:
            if rank == 0:
                fault(patch)
            model(torch.arange(ROWS)).sum().backward()
            finish()
        assert raised.value.status == fairfetch.Status.WRITE_UNKNOWN


def refuse_optimizers_that_differ(rank):
    model = DistributedDataParallel(far := zeros())
    optimizer = fairfetch.torch.SGD(model, lr=1 + rank)
    with model.no_sync():
        step(model)
    with pytest.raises(RuntimeError, match="under no_sync"):
        optimizer.step()
    step(model)
    with pytest.raises(RuntimeError, match="same lr"):
        optimizer.step()
    assert not far.table[:].any()


def refuse_what_is_not_averaged(rank):
    model = DistributedDataParallel(zeros(lr=1))
    with model.no_sync():
        step(model)
    with pytest.raises(RuntimeError, match="under no_sync"):
        torch.optim.SGD(model.parameters(), 1).step()
    first, second = (model(torch.tensor([1])).sum() for _ in range(2))
    first.backward()
    with pytest.raises(RuntimeError, match="second backward pass"):
        second.backward()
    with pytest.raises(RuntimeError, match="under Join"), model.join():
        step(model)
    for spread in replicate, fully_shard:
        spread(model := Model(zeros(lr=1)))
        with pytest.raises(RuntimeError, match="not under FSDP"):
            step(model)


def keep_frozen_under_fsdp(rank):
    def wrap(model):
        return FullyShardedDataParallel(model, use_orig_params=True, device_id=torch.device("cpu"))

    for spread in wrap, fully_shard:
        far = zeros(lr=1).requires_grad_(False)
        model = spread(torch.nn.Sequential(far, torch.nn.Linear(far.embedding_dim, 4)))
        step(model)
        step(model)
        assert not far.table[:].any()
    with pytest.raises(RuntimeError, match="not under FSDP"):
        step(wrap(Model(zeros(lr=1))))


def refuse_a_hook_that_may_give_no_mean(rank):
    model = DistributedDataParallel(far := zeros(lr=1))
    model.register_comm_hook(None, debugging_hooks.noop_hook)
    with pytest.raises(RuntimeError, match="communication hook noop_hook"):
        step(model)
    assert not far.table[:].any()
    model = DistributedDataParallel(far := zeros(lr=1))
    compressed = default_hooks.fp16_compress_wrapper(default_hooks.allreduce_hook)
    model.register_comm_hook(None, compressed)
    step(model)
    assert far.table[:].min() == -1


def wrap_a_model_that_was_made_of_rows(rank):
    table = shared(torch.arange(1.0 * ROWS).view(-1, 1))
    frozen = torch.nn.Embedding.from_pretrained(as_tensor(table[:]))
    DistributedDataParallel(Model(frozen))
    with pytest.raises(RuntimeError, match="read-only") if rank else contextlib.nullcontext():
        distributed.broadcast(as_tensor(table[rank]), 0)


@pytest.mark.timed
@pytest.mark.parametrize(
    "check",
    [
        wrap_a_model_that_was_made_of_rows,
        keep_frozen,
        keep_frozen_under_fsdp,
        stop_once_frozen,
        learn_in_eval_mode,
        keep_each_modules_gradient_for_its_optimizer,
        refuse_what_needs_the_other_ranks_rows,
        step_alone_or_in_a_group,
        count_steps_while_a_server_restarts,
        keep_tables_of_their_own,
        fail_together,
        doubt_together,
        load_through_the_wrapper,
        refuse_optimizers_that_differ,
        refuse_what_is_not_averaged,
        refuse_a_hook_that_may_give_no_mean,
    ],
)
def test_ranks(in_each_rank, check):
    in_each_rank(check)
