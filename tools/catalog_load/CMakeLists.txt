add_executable(catalog_load main.cpp)
target_link_libraries(catalog_load PRIVATE ff_client ff_cluster)
add_dependencies(catalog_load fairfetch)
