fairfetch_tests(net ff_local)
