fairfetch_module(bench ff_runtime ff_client ff_checkers)
