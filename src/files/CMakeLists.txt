fairfetch_module(files ff_client ff_admin)
