fairfetch_tests(server ff_cluster)
