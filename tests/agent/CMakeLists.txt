fairfetch_tests(agent ff_cluster)
