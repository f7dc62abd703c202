fairfetch_module(files ff_client ff_admin ff_controller)
