add_executable(server_ceiling main.cpp)
target_link_libraries(server_ceiling PRIVATE ff_cluster CLI11::CLI11)
