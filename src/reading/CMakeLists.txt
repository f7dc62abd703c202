fairfetch_module(reading ff_cache)
