# A penalty on a table's gradient was dropped

**Found by.** Independent testing of the clients.

**How it showed.** After `backward(create_graph=True)` the gradient's norm had no graph, so a loss that included it trained as if it didn't. And `torch.linalg.norm(grad, 2)` gave a vector's norm.

**Cause.** Rows' gradients are summed outside autograd, and the switch has one axis.

**Fix.** Measuring such a gradient raises, except under `no_grad`, as in clipping. So does `linalg.norm` with an order.

**Test.** `test_a_penalty_on_the_gradient_is_refused`, and two cases of the refused operations in the same file.

**Cost.** A program that only logs that norm must detach the gradient.

**Caused by the fix.** Independent testing found that a gradient was refused even after `detach` or `flatten`. Each tensor now remembers those.
