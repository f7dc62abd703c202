fairfetch_tests(saved_data ff_cluster)
target_compile_definitions(saved_data_tests PRIVATE FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}")
