file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(row_updates ${sources})
target_link_libraries(row_updates PRIVATE ff_bench CLI11::CLI11)
add_dependencies(row_updates fairfetch)
