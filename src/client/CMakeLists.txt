fairfetch_module(client ff_protocol)
