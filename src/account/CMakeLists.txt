fairfetch_module(account ff_protocol)
