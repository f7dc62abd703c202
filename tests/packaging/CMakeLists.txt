fairfetch_tests(packaging ff_standalone absl::flat_hash_map)
