add_executable(control_load main.cpp)
target_link_libraries(control_load PRIVATE ff_client ff_cluster)
add_dependencies(control_load fairfetch)
