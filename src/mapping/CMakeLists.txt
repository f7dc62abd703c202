fairfetch_module(mapping ff_client ff_predict absl::flat_hash_map)
