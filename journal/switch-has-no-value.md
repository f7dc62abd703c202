# A table learns when PyTorch's weights would, or something raises

**Problem.** Porting ordinary programs found six ways in which a table silently did otherwise than `torch.nn.Embedding`:

| program | what happened | now |
|---|---|---|
| `eval()` for validation, and no `train()` after it | The table stopped learning. | Its optimizer trains it. Only `requires_grad` freezes it. With `lr=` the backward pass raises, since a step there would change a table that release 0.4.0 kept still, and PyTorch takes none in `backward`. |
| A loop over `parameters()` that initialises, penalises or averages | It reached `table_switch` in the table's place. | It raises. |
| An optimizer over a writable and a sealed table | The sealed one was left out. | It raises, unless that one is frozen. |
| Clipping with `lr=` | It warned, and every step stayed unclipped. | It raises. |
| `bags.tables[0] = new` | It changed a new list. | `tables` is a tuple, and can be assigned whole. |
| A second `backward` without `retain_graph` | The table took the gradient twice, and a kept loss kept 5 bytes for each id. | It raises PyTorch's own error, and the first pass frees the ids. |

## The switch

| option | outcome |
|---|---|
| Apply the operation to the table | Not built. One switch stands for tables of many shapes, and a penalty would need the gradient of every row. |
| Look at the switch's version and value at the next lookup | Not built. `p.data.mul_(0.5)` changes neither, and the error would come far from its cause. |
| A subclass with `__torch_dispatch__` | Not built as the only guard. DDP's C++ would come through it too, and a switch from an older pickle can't become one while its optimizer holds it. It was added later, for `torch.tensor`. |
| **A subclass with `__torch_function__`, which allows what needs no value** | Kept. It is a list of what is allowed, so an unknown call raises. |

PyTorch's own code that only moves parameters, such as `Module.to`, DDP and FSDP, is let through by the module of the calling frame. If that list lacks a module, the result is an error, never a wrong number.
Trying 27 other uses of PyTorch beside the earlier release showed two such errors: under `set_default_device` or `FlopCounterMode`, the calling frame is the mode's. Those frames are now passed over.
A module on that list can be too many, though. A program that called the functions of `swa_utils` itself averaged the switch in silence, and `load_state_dict` took a copy of `named_parameters()`. Both now raise.

The switch now has two axes. With one, the most common loop, `if p.dim() > 1: xavier_uniform_(p)`, never touched it, and so could not be refused. That also deleted the marks by which a gradient remembered that it had been flattened.

**Other optimizers.** A switch had a blank in its place only if one of our optimizers had it. Now it always has, since an optimizer from another library would be refused when it stepped the switch of a module with an `lr`.
That also ended a `TypeError` under PyTorch 2.14, whose compiled steps refuse a subclass without `__torch_dispatch__`: the spent gradient no longer enters a step.
The first version broke three things, of which tests showed the first and the last:

- The other optimizer's `zero_grad` no longer dropped the passes under `no_sync`, so ranks took wrong steps. It now clears a switch that no optimizer of ours has.
- Clipping an optimizer's `param_groups` met only the blank, and so was silent. A blank now shows the spent gradient from the pass until the step, where a hook of that optimizer removes it.
- An older pickle can hold the optimizer before the model, with moments of one axis for the switch. Loading such a module now looks through all optimizers once. A blank keeps one axis, so saved states fit it.

## Ways around the subclass

| program | outcome |
|---|---|
| Pickles the parameters without their module | The switch came back as a plain parameter. It is now loaded as a switch, so `torch.load` refuses it under `weights_only`. |
| `stack_module_state` | It counted as PyTorch's own moving. Its stack now has no value either. To refuse the call would also stop programs that then leave the switch out. |
| Assigns one module's switch to another | The tables stayed apart. It raises unless they are the same. |
| Clips only the parameters of the dense optimizer | No difference: PyTorch too leaves another optimizer's weights unclipped. |
| `torch.tensor(p)` | It raises, and so do `as_tensor`, `asarray` and `new_tensor`. They ask no `__torch_function__`, so a `__torch_dispatch__` refuses a copying operator whose caller is the program itself, and passes all else. The fear for DDP was a wrong guess: its tests passed unchanged. A switch from a pickle of 0.4 or earlier [was mended later](bugs/loops-passed-a-table-by.md). |
| Picks weights by the name `weight` | Open, since the loop meets nothing. A `weight` that is the state would let any initialisation overwrite a shared table, and one that raises would break `hasattr` for frozen tables too. To rename the switch would break each program that leaves it out by name. None was built. |

## Freeing a lookup

| option | outcome |
|---|---|
| Ask the engine whether it keeps the graph | Not built. That call is private. |
| Hang the lookup on a saved tensor | Not built. A checkpoint's hooks drop saved tensors. |
| **Save a tensor through our own pack hook, which returns the lookup** | Kept. PyTorch frees it and raises by its own rules. |

## Code that uses no table

A global hook for steps and one for new submodules ran within every compiled function of the process, and the set of optimizers refused one that had no hash. `GradScaler` swallowed the arguments of `__init_subclass__`, and an entry of `sys.modules` was no module.
Both hooks and the set are deleted, and the wrappers are installed by the first module, not by the import. test_torch_bystanders.py compares all of PyTorch's functions before and after the import, and runs one program alone and beside a table.
`GradScaler.scale` was at first wrapped only by a lookup with an `lr`. In `scaler.scale(model(ids))` Python has found the method before that, so a program's first step was 65,536 times too large. Every test had run after another's lookup, so one now has a process of its own.

## Cost

At first each attribute of the switch cost a call in Python, of 1.8 µs, and a step made 18. Small steps seemed about 100 µs slower. Our own hot paths now turn the subclass off, and a table's dtype is cached.
Separate runs on a busy machine differed by 40%, so the two versions took turns on one core, four steps at a time. These are the median ratios of their times, in two runs, with arrays of 100,000 rows of 64 floats:

| ids | `SGD` | `lr` | eight tables |
|---|---|---|---|
| 8 | 1.01, 0.99 | 1.01, 1.01 | 0.96, 0.96 |
| 4,096 | 1.00, 1.00 | 1.00, 1.03 | 1.04, 0.93 |

The later `__torch_dispatch__` runs in no step of an optimizer of ours, and twice in a step by `lr`. Its time was lost in the noise of a busy machine, where a first version added 30 to 160 µs to such a step of about 700.

## What stays

- A sealed table in a model that has no optimizer of ours raises nothing, as `from_pretrained` is frozen in PyTorch. A loop over `parameters()` doesn't meet it.
- With `lr=`, the one step before the refused clipping has been taken. Nothing can know in `backward` what the program will do next.
- A count of parameters takes a table for one number, and `isinstance(module, torch.nn.Embedding)` is false, so a loop that picks modules by that passes ours by.
