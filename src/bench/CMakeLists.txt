fairfetch_module(bench ff_local ff_client ff_checkers)
