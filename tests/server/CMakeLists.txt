fairfetch_tests(server ff_local)
