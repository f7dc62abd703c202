fairfetch_module(client ff_reading)
