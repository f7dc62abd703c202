fairfetch_module(reading ff_cache ff_protocol)
