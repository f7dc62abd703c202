fairfetch_module(controller ff_protocol absl::btree absl::flat_hash_set)
