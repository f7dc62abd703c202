fairfetch_module(server ff_link absl::flat_hash_set absl::inlined_vector)
# At -O2 g++ 12 vectorises no loop of unknown length.
set_source_files_properties(patching.cpp PROPERTIES COMPILE_OPTIONS -O3)
