fairfetch_module(files ff_table ff_admin ff_controller)
