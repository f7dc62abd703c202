fairfetch_module(client ff_reading ff_predict)
