# `functional_call` gave this model's rows for another's parameters

**Found by.** Independent testing of training, as leads.

**How it showed.** With a teacher's parameters, or those of `stack_module_state`, a module read its own table, and so every member of an ensemble had the same embeddings. A `max_norm` that was set on a module did nothing.

**Cause.** Parameters carry only the switch, and a lookup looked neither at whose it was nor at PyTorch's two options.

**Fix.** A module remembers its switch. Within `functional_call`, a lookup raises unless the stand-in has that memory, or autograd knows it for a copy. It also raises if either option is set, except in a subclass, which may apply it by itself.

| option | why not |
|---|---|
| Read the other switch's table | A stacked or computed tensor has none. |
| Tell switches apart by their values | Those enter norms and penalties, and initialisers overwrite them. |
| Wrap PyTorch's function | The compiler treats it specially, for every model in the process. |

**Test.** `test_a_functional_call_refuses_another_models_parameters` and `test_an_option_that_only_pytorchs_modules_have_is_not_ignored` failed before the fix. `test_a_functional_call_takes_the_modules_own_parameters` guards the other side.

**Left.** A module whose tables are all sealed has no parameter, so it can't tell, and reads its own tables as any module uses its plain attributes.

**Cost.** A `detach().clone()` of the module's own switch is refused too.
