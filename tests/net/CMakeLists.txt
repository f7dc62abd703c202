fairfetch_tests(net ff_cluster)
