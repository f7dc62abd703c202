fairfetch_module(controller ff_protocol absl::flat_hash_set)
