add_executable(daemon_costs main.cpp)
target_link_libraries(daemon_costs PRIVATE ff_client ff_local)
add_dependencies(daemon_costs fairfetch)
