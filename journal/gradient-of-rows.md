# A table's gradient is its switch's `grad`

The switch has since got two axes, and is kept out of every optimizer of PyTorch's: see [switch-has-no-value](switch-has-no-value.md).

**Problem.** The rows' gradients lay beside PyTorch, and two real gradients told what had been done to them: a tiny mark in the module's switch, and a factor in a gauge that only the optimizer had.
Every recipe that touched either in another way [gave a wrong step](bugs/gradients-fate-is-guessed.md).

**Decision.** A lookup's `backward` returns the rows' gradient itself, as a tensor subclass with the switch's shape. Autograd adds such tensors up, runs hooks on them and keeps the sum as `grad`, by its own rules.
Every operator on one comes to `__torch_dispatch__`, which applies a listed few to the rows and refuses all others. So nothing can happen to the gradient unseen.

| question | options | outcome |
|---|---|---|
| How the rows reach `grad` | Assign it from within `backward` | Not built. A hook on the switch would see a zero, and clamping in it would do nothing. |
| | **Return them to autograd** | Kept. One hook before the accumulation takes out what DDP must average, and what steps by an `lr`. |
| An optimizer of `model.parameters()` | Leave it the switch | Not built. It would clear the table's gradient, and `GradScaler` would unscale that twice. |
| | Remove the switch from it | Not built. Saved states go by places, so those of 0.3.0 would be refused, or loaded one place off. |
| | **Put a blank in its place** | Kept. The blank hashes as the switch, since `get_optimizer_state_dict` looks each parameter's name up. |
| A loop that clears only that optimizer | Clear the table's too, if it has been stepped | Not built. It is a guess, and wrong for a loop that means to go on adding. |
| | **Raise at the next step** | Kept. Raising at the next pass would refuse a loop that clears after it. |
| A norm under DDP | A collective inside the operator | Not built. A program that logs norms in one rank would hang. |
| | **Raise, and name our `clip_grad_norm_`** | Kept. Whether all is finite needs no collective, since the ranks exchange that with the rows. |

DDP reads and replaces each `grad` in C++, so the switches have plain zeros while it averages or rebuilds its buckets.

**Cost.** A whole step on an array of 100,000 rows of 64 floats, as medians of 600 in two alternating runs on a busy machine, in µs:

| ids | by | before | after |
|---|---|---|---|
| 8 | `SGD` | 500, 315 | 542, 428 |
| 8 | `lr` | 356, 294 | 321, 310 |
| 4,096 | `SGD` | 1,528, 1,362 | 1,205, 1,026 |
| 4,096 | `lr` | 829, 802 | 942, 931 |

Only PyTorch 2.10 was tried, and no GPU.
