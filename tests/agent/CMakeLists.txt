fairfetch_tests(agent ff_runtime)
