fairfetch_tests(cache ff_agent)
