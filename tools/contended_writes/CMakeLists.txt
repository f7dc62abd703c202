add_executable(contended_writes main.cpp)
target_link_libraries(contended_writes PRIVATE ff_bench CLI11::CLI11)
add_dependencies(contended_writes fairfetch)
