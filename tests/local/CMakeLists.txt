fairfetch_tests(local ff_client ff_files ff_cluster)
add_dependencies(local_tests fairfetch)
