fairfetch_tests(agent ff_local)
