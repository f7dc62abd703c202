fairfetch_module(bench ff_cluster ff_client ff_checkers)
