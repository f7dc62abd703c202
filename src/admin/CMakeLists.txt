fairfetch_module(admin ff_net PkgConfig::httplib nlohmann_json::nlohmann_json)
