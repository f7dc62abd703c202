# Calls failed inside a function under torch.compile

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** `Graph.sample`, `walk`, ragged lookups and `store` raised errors of the compiler's, and `number_ids` once crashed.

**Cause.** The compiler takes every function that runs within a compiled one, and turns its arrays into tensors. Only the modules of `fairfetch.torch` kept it out.

**Fix.** The package is on the compiler's list of libraries to leave alone. A finder that finds nothing puts it there once the compiler is imported. A decorator on each call would
have slowed small lookups, and missed the next call to be written.

**Test.** `test_any_call_may_be_in_a_compiled_function`.

**Cost.** One more call for each import. It was tried on PyTorch 2.10 alone, and does nothing for one that has no `trace_rules`.
