fairfetch_module(runtime ff_agent ff_server ff_controller ff_link ff_protocol absl::flat_hash_map absl::strings Boost::headers OpenSSL::SSL PkgConfig::httplib
                 nlohmann_json::nlohmann_json spdlog::spdlog tomlplusplus::tomlplusplus)
