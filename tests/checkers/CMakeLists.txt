fairfetch_tests(checkers ff_checkers)
