fairfetch_module(table ff_client)
