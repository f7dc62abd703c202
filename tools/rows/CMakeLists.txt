file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(rows ${sources})
target_include_directories(rows PRIVATE ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(rows PRIVATE fairfetch_shared ff_cluster ff_workload CLI11::CLI11)
