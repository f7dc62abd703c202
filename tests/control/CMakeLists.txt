fairfetch_tests(control ff_client ff_files ff_cluster ff_sim)
add_dependencies(control_tests fairfetch)
target_compile_definitions(control_tests PRIVATE FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}")
