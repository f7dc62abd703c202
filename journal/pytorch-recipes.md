# PyTorch's recipes changed a table wrongly

**Problem.** A table takes its step inside `backward`, and had no parameter, so every recipe that works on a model's parameters passed it by. Independent testing found three wrong results, and a review the fourth:

- `backbone.requires_grad_(False)` left the backbone's table training.
- `GradScaler` multiplied the step by 65,536, and the table stored the NaN of a step that the scaler then skipped.
- Under `DistributedDataParallel` each rank added its own step, where PyTorch averages them.
- With no `lr`, `Adam(model.parameters())` trained everything but the table, and said nothing.

## A parameter that stands for the table

A writable table's module has the parameter `table_switch`, and the rows that it looks up depend on it in the graph. PyTorch then decides by its own rules whether they get a gradient: freezing at any level or between the two passes, copies,
pickles and `backward(inputs=...)` needed no code. The module's own flag and its override of `requires_grad_` went. A gradient that arrives with no `lr` raises.

| choice | why |
|---|---|
| One number, not an empty parameter | The first trial's was empty. Ordinary code takes the maximum or the mean of each parameter or gradient, as clipping by the infinity norm does, and an empty tensor has neither. |
| It is not called `weight` | `init.normal_(module.weight)` would succeed and do nothing. |
| It is left out of `state_dict` | Older checkpoints load, and states still fit PyTorch's own modules. An optimizer's saved state does have one parameter too few. |
| Sealed tables have none | They can't learn, so programs that only serve them are unchanged. |
| `torch.autograd.grad` for it raises | A program that assigns the returned gradients and steps would leave the table untrained. |
| `eval()` still freezes | PyTorch's weights would learn, but the manual promised this. |

## Loss scaling

A scaled gradient looks like any other, and whether the step is skipped is decided after `backward` has returned. So no right step exists while tables step in `backward`, and the pass is refused. `GradScaler` has no hook, so `scale` is wrapped, only to count its calls.
A lookup whose backward pass comes after a later call raises. Raising in `scale` whenever any table has an `lr`, as the first trial did, would also refuse a scaler beside a frozen table or an idle model. Marking the scaled loss's graph would miss a pass that is cut in two by `detach`.

For the same reason a program can't skip a step whose gradient isn't finite, as it can for parameters. Such a pass raises, and no table changes.

## Ranks

| option | outcome |
|---|---|
| Each rank adds its own step over the number of ranks | Not built. It is wrong for Adagrad, steps between the passes under `no_sync`, and lets a quick rank read rows that a slow one has yet to step. |
| A communication hook of DDP | Not built. It runs exactly when DDP averages, but a model has only one, and that is the user's. |
| Every rank gathers all gradients, and stores a share | Right, but 22 ms a step with two ranks and 46 with four. |
| **Each row's gradients go to one rank, which stores it** | Kept: 15 and 19 ms with two ranks, and 22 and 34 with four. |

The wrong steps took 8 to 11 ms with two ranks, and 13 to 17 with four. These are medians of 30 steps of 4,096 ids for each rank, over gloo, on a busy machine. No GPU was tried.

PyTorch's global hook on the registration of modules finds each wrapper, and a forward hook notes whether DDP will average. A hook on each parameter makes a rank take part even if it has looked nothing up.
The exchange comes after DDP's own last callback, so that an error leaves DDP able to go on.

Gradients from `no_sync` wait in the process, and `zero_grad` must drop them, as at the end of an epoch. So they wait in [the switch's gradient](gradient-of-rows.md).

What has no right answer on one shared table raises: ranks with different tables or rates, a second backward pass that DDP wouldn't average, an optimizer's step under `no_sync`, `Join`, FSDP and `replicate`.
A program that averages gradients by its own collectives can't be seen. Its ranks step by themselves, as any processes that share a table do.

## Cost

A step of 8 ids took 242 µs for 158, and one of 4,096 ids 2.6 ms for 2.2, in a run in which a lookup without gradients, which is hardly changed, took 173 µs for 140.

## Tests

With the package of 6823144, 47 of the 65 cases in tests/python/test_torch_recipes.py fail, among them those of freezing by a parent, of scaling, and of a table that nothing trains. So does the first case of
`test_a_table_takes_pytorchs_steps` in test_torch_ranks.py, which compares three ranks with PyTorch's own weights after each step. The rest of that file was not run there.

`torch.distributed.checkpoint`'s `get_model_state_dict` asks each module for the attribute that a key names, and raises `AttributeError` for `weight`, as it did before. Such an attribute would mislead the many loops that initialise whatever has one, so it is an expected failure.

## What testing found

Fourteen more recipes were run. Two gave a step that was 65,536 times too large, and are now refused:

- `ShardedGradScaler` has a `scale` of its own. Every subclass's is counted now, whenever it is defined.
- A reentrant checkpoint repeats its lookup with the count of the module's last one, which hid a scaling if another lookup came before `backward`. The start of a scaled loss's pass now counts too.

Two others multiply the loss by a scale that the program took beforehand. To a table that is a loss like any other, so they get that loss's step. A writable complex table had a switch, which made its lookups raise, since PyTorch's have no complex gradient. It has none now.

`test_though_a_subclass_scales_it` and the reentrant cases of `test_though_another_lookup_comes_between` failed before.
