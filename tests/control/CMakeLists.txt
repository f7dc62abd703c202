# A peer for our HTTP that shares no code with it.
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
fairfetch_tests(control ff_client ff_local ff_sim PkgConfig::httplib)
add_dependencies(control_tests fairfetch)
target_compile_definitions(control_tests PRIVATE FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}")
