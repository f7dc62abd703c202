fairfetch_module(sim ff_agent ff_reading ff_server ff_controller ff_checkers)
