fairfetch_module(daemon ff_admin ff_controller)
