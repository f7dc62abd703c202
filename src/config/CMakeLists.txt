fairfetch_module(config ff_link ff_protocol tomlplusplus::tomlplusplus)
