fairfetch_tests(local ff_client ff_local)
add_dependencies(local_tests fairfetch)
