fairfetch_tests(account ff_account)
