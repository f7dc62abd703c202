fairfetch_module(local ff_runtime)
