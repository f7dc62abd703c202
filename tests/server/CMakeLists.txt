fairfetch_tests(server ff_runtime)
