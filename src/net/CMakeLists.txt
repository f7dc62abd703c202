fairfetch_module(net ff_config absl::flat_hash_map absl::strings Boost::headers OpenSSL::SSL
                 spdlog::spdlog)
